# 2846. A mirror's `caught_up` stays in the future

**Status.** Fixed.

**Found by.** A model checking a record of clients' requests against the promises.

**How it showed.** A site's clocks were a day ahead, it lost its link, and they were put right. `caught_up` stayed a day ahead and `lag` at 0, while new steps were not copied.

**Cause.** The time was kept as the wall clock had given it.

**Fix.** It is also kept by the monotonic clock, and goes back with the site's. A recorded time is not used while it lies in the future.

**Cost.** If the gateway also restarts, and the cut lasts until the recorded time has come, that time is shown.

**Tests.** `caught_up_goes_back_with_clocks_that_are_put_right` in `tests/simulation/mirror_scenes.py`.
