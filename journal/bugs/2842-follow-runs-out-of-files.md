# 2842. `--follow` loses its held steps at the limit of open files

**Status.** Fixed.

**Found by.** A model testing the fixes of input.

**How it showed.** Every fourth step of a long pipe was short. At the limit of 256 open files, 252 steps were neither saved nor kept.

**Cause.** With the fix of 1953, each held step kept its connection until the pipe ended.

**Fix.** A step goes into its file as soon as its neighbours have shown it to be short. The file is removed if the job writes that step again.

**Cost.** None.

**Tests.** `test_a_short_step_lies_in_a_file_until_it_is_written_again` in `tests/cli/test_following.py`.
