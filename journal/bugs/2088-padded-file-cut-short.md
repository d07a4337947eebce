# 2088. Padded file cut short

**Status.** Fixed.

**Found by.** A model trying public reports and files.

**How it showed.** A NetCDF 3 file that is cut by less than its padding is saved, with zeros or the packing's offset for the lost values. Spare room in the header counts as padding, and so do two bytes in each record of an odd number of shorts.

**Cause.** `_least_size` in `client/cf/opening.py` leaves out padding, and does not read the variables' offsets.

**Fix.** The header is read for each variable's offset, which gives the exact end of the values. Grid files are checked too.

**Cost.** None.

**Tests.** `tests/cf/test_values.py`.
