# 2010. Cursor repeats after site create

**Status.** Fixed.

**Found by.** A model testing the operator's tools.

**How it showed.** A consumer has acknowledged every step of a run with a named cursor, and a second site has a copy of the run and of the cursor. The first site is created again after losing its disks. The cursor then delivers every step again, with no error. A position gets `Conflict` in the same case, and the cursor repeats nothing if the site is removed instead.

**Cause.** `Lookout._take_bookmarks` in gateway/following/lookout.py uses the parts that another site keeps of a cursor only if their site has left the config. A cursor has no mark that would show that its site is a new one.

**Fix.** A part of a cursor that another site keeps has the mark of the catalog that moved it. If it is ahead of the site's own part, and that site has not passed the mark, the cursor gets `Conflict`, as a position does.

**Cost.** Such a cursor must be deleted, or given a new name.

**Tests.** `test_a_site_that_is_created_again_refuses_old_cursors_and_has_its_new_steps_told` in `tests/cluster/simulations/test_events_after_a_loss.py`.
