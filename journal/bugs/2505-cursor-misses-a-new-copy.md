# 2505. A cursor's move misses a site that has just copied the run

**Status.** Fixed.

**Found by.** The test of [2010](2010-cursor-repeats-after-site-create.md).

**How it showed.** Orca was created again seconds after Kestrel had copied its run. A cursor that had moved meanwhile was not refused.

**Cause.** The move went only to the sites in the run's record or in the position. The record had not arrived yet, and the subscriber had not reached the copies.

**Fix.** It also goes to each site that has asked this one before saving the run.

**Cost.** None.

**Tests.** `test_a_site_that_is_created_again_refuses_old_cursors_and_has_its_new_steps_told` in `tests/cluster/simulations/test_events_after_a_loss.py`.
