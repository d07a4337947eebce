# 2010. Cursor repeats after site create

**Status.** Open.

**Found by.** A model testing the operator's tools.

**How it showed.** A consumer has acknowledged every step of a run with a named cursor, and a second site has a copy of the run and of the cursor. The first site is created again after losing its disks. The cursor then delivers every step again, with no error. A position gets `Conflict` in the same case, and the cursor repeats nothing if the site is removed instead.

**Cause.** By reading: `Lookout._take_bookmarks` in gateway/following/lookout.py uses the parts that another site keeps of a cursor only if their site has left the config. A cursor has no mark that would show that its site is a new one.

**Fix.** None has been tried.

**Tests.** `test_a_cursor_repeats_nothing_after_its_site_is_created_again` in `tests/cluster/simulations/test_events_after_a_loss.py` is expected to fail.
