# 2088. Padded file cut short

**Status.** Open.

**Found by.** A model trying public reports and files.

**How it showed.** A NetCDF 3 file that is cut by less than its padding is saved, with zeros or the packing's offset for the lost values. Spare room in the header counts as padding, and so do two bytes in each record of an odd number of shorts.

**Cause.** By reading: `_least_size` in `client/cf/opening.py` leaves out padding, and does not read the variables' offsets.

**Fix.** None has been tried.

**Tests.** `test_a_file_cut_within_its_padding_s_length_is_refused` in `tests/cf/test_values_of_real_files.py` is expected to fail.
