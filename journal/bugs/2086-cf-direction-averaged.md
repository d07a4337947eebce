# 2086. Cf direction averaged

**Status.** Fixed.

**Found by.** A model trying public reports and files.

**How it showed.** The mean of 350° and 20° is 185° if the long name lacks the word "direction", or if the units are `degrees_true`.

**Cause.** `_quantity` in `model/meaning.py` never reads the standard name, and knows only GRIB's spellings of degrees.

**Fix.** CF's standard names of directions count, and so do its spellings of degrees.

**Cost.** Such a request needs upgraded gateways and clients.

**Tests.** `test_directions_are_averaged_as_vectors` in `tests/cf/test_statistics_of_files.py`.
