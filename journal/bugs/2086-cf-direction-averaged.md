# 2086. Cf direction averaged

**Status.** Open.

**Found by.** A model trying public reports and files.

**How it showed.** The mean of 350° and 20° is 185° if the long name lacks the word "direction", or if the units are `degrees_true`.

**Cause.** By reading: `_quantity` in `model/meaning.py` never reads the standard name, and knows only GRIB's spellings of degrees.

**Fix.** None has been tried.

**Tests.** `test_directions_are_averaged_as_vectors` in `tests/cf/test_values_of_real_files.py` is expected to fail.
