# 1903. Mask without bounds moves run

**Status.** Fixed.

**Found by.** A model testing the fixes of reading files.

**How it showed.** Another model came first without bounds. Two like years of a run got two grids, since a variable without bounds came between them.

**Cause.** A fix of [2073](2073-second-files-bounds-ignored.md) moved a model to the shared name once it had any field there.

**Fix.** That rule was undone.

**Cost.** 2073 needed another fix.

**Tests.** `test_another_model_s_file_splits_no_run` in `tests/cf/test_places.py`.
