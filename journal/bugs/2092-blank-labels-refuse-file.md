# 2092. Blank labels refuse file

**Status.** Open.

**Found by.** A model trying public reports and files.

**How it showed.** An auxiliary array along a dimension with blank labels refuses the sound variables beside it. Two real files are refused so.

**Cause.** By reading: `keys_along` in `client/cf/keys.py` raises for the whole file.

**Fix.** None has been tried.

**Tests.** `test_blank_labels_refuse_only_their_variable` in `tests/cf/test_values_of_real_files.py` is expected to fail.
