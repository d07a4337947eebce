# 1804. A full holder of the log is never replaced

**Status.** Fixed.

**Found by.** A model testing disks, placement and the catalog.

**How it showed.** Another program filled a machine's only holder. `settle` passed, and the site took no step while a second machine was down.

**Cause.** Any disk that answered heartbeats counted as fit.

**Fix.** A journal that cannot save shows as a failing job, and retries each second. Such a holder is replaced, or else counts as a missing copy, and gets a checkpoint once it works again.

**Cost.** None.

**Tests.** `a_full_holder_of_the_log_is_replaced` in `tests/simulation/spreading_scenes.py`.
