# 1872. An upgrade misjudges the gaps of a run that moved

**Status.** Fixed for the gaps that were hidden, if the run returned for good. Open for the run that is refused.

**Found by.** A model testing the operator's tools.

**How it showed.** Under format 4 a run wrote daily at one site, and went on 6-hourly at another. After the upgrade it was refused for 15 fields that were never meant. If it had returned to the first site, three real gaps at the second were no longer listed, and 13 of 16 steps were called whole.

**Cause.** `keep_earlier_spacings` in `catalog/frozen/scheduling.py` declares the earlier interval from one site's steps alone.

**Fix.** The stored entry must keep its effect, so `Schedule.merged` corrects it: an inherited spacing ends on the day from which another site went on more densely. That site's dates must lie within the spacing's. Without that condition, a copy made in format 4 or a correction gave a whole run false gaps. So the gaps stay hidden if the run later moved to that site again.
The refusal has no such fix. Each site's record is then exactly that of a run in format 5 which has lost three of every four early steps, and calling that whole would be a wrong answer. Declaring the run's schedule ends it.
Format 7 looked again. A migration straight from format 4 could note each site's own spacing for all its dates, to hold only beside a site that begins later. As an inherited declaration that note would also hold beside a site that overlaps it, and hide that site's real gaps. As a field of its own it would change the bytes of every stored schedule, which sites compare and clients receive. A refusal that names its remedy was preferred to both.

**Cost.** None.

**Tests.** `tests/compatibility/test_runs_that_moved.py`, in which `test_a_whole_run_stays_whole` is expected to fail.
