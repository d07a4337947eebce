# 2092. Blank labels refuse file

**Status.** Fixed.

**Found by.** A model trying public reports and files.

**How it showed.** An auxiliary array along a dimension with blank labels refuses the sound variables beside it. Two real files are refused so.

**Cause.** `keys_along` in `client/cf/keys.py` raises for the whole file.

**Fix.** A variable along a dimension whose labels are all blank is named in `skipped`.

**Cost.** None.

**Tests.** `tests/cf/test_values.py`.
