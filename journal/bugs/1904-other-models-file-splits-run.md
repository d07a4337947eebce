# 1904. Other model's file splits run

**Status.** Fixed.

**Found by.** A model testing the fixes of reading files.

**How it showed.** A run whose second year lacked bounds got two grids, only because another model had sent those coordinates.

**Cause.** A fix of [2073](2073-second-files-bounds-ignored.md) renamed only the files that had bounds.

**Fix.** That rule was undone.

**Cost.** 2073 needed another fix.

**Tests.** `test_another_model_s_file_splits_no_run` in `tests/cf/test_places.py`.
