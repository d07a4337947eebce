# 1715. A dry run of a part is refused

**Status.** Fixed.

**Found by.** A model testing the clients.

**How it showed.** A dry run of a higher attempt's part got `Conflict`, and the advice to restart. The real call was `pending`.

**Cause.** The part was rehearsed as a whole upload.

**Fix.** A part that lacks only the rest of its step is `pending`. Such a dry run does not list what the whole step would hide.

**Cost.** None.

**Tests.** `test_a_dry_run_of_a_higher_attempts_part_is_pending_as_the_part_would_be` in `tests/cluster/simulations/test_parts.py`.
