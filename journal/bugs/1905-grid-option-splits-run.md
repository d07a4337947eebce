# 1905. Grid option splits run

**Status.** Fixed.

**Found by.** A model testing the fixes of reading files.

**How it showed.** Another model came first without bounds. Two like files of a run got two grids, since the second was sent with `grid=`.

**Cause.** A fix of [2073](2073-second-files-bounds-ignored.md) renamed only the files that came without a grid file.

**Fix.** That rule was undone.

**Cost.** 2073 needed another fix.

**Tests.** `test_another_model_s_file_splits_no_run` in `tests/cf/test_places.py`.
