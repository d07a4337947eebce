# 2123. Cursor repeats after rescue

**Status.** Open.

**Found by.** A model testing the operator's tools.

**How it showed.** A named cursor has acknowledged 8 steps, all copied to orca. Their first site is rescued from a disk that knows 3. The cursor gives 5 again, with no error, where a position gets `Conflict`. A restore from a backup did the same.

**Cause.** By reading: Not traced. Probably that of `cursor_repeats_after_site_create`, by two more triggers. Here the site has an older cursor, and not none.

**Fix.** None has been tried.

**Tests.** `test_a_cursor_repeats_nothing_after_a_rescue` in `tests/cluster/simulations/test_cursor_after_a_rescue.py` is expected to fail.
