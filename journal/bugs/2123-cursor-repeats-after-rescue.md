# 2123. Cursor repeats after rescue

**Status.** Fixed.

**Found by.** A model testing the operator's tools.

**How it showed.** A named cursor has acknowledged 8 steps, all copied to orca. Their first site is rescued from a disk that knows 3. The cursor gives 5 again, with no error, where a position gets `Conflict`. A restore from a backup did the same.

**Cause.** That of [2010](2010-cursor-repeats-after-site-create.md). Here the site has an older cursor, and not none.

**Fix.** A part of a cursor that another site keeps has the mark of the catalog that moved it. If it is ahead of the site's own part, and that site has not passed the mark, the cursor gets `Conflict`, as a position does.

**Cost.** Such a cursor must be deleted, or given a new name.

**Tests.** `test_a_cursor_repeats_nothing_after_a_rescue` in `tests/cluster/simulations/test_cursor_after_a_rescue.py`.
