# 1872. An upgrade misjudges the gaps of a run that moved

**Status.** Fixed for the run that was refused, and for hidden gaps if the run returned for good. Open for a run that moved back and forth, and for a lake that an earlier release has upgraded.

**Found by.** A model testing the operator's tools.

**How it showed.** Under format 4 a run wrote daily at one site, and went on 6-hourly at another. After the upgrade it was refused for 15 fields that were never meant. If it had returned to the first site, three real gaps at the second were no longer listed, and 13 of 16 steps were called whole.

**Cause.** `keep_earlier_spacings` in `catalog/migrations/scheduling.py` declares the earlier interval from one site's steps alone.

**Fix.** The stored entry must keep its effect, so `Schedule.merged` corrects it: an inherited spacing ends on the day from which another site went on more densely. That site's dates must lie within the spacing's. Without that condition, a copy made in format 4 or a correction gave a whole run false gaps. So the gaps stay hidden if the run later moved to that site again.
In a lake that has been upgraded, the refusal has no such fix. Each site's record is then exactly that of a run in format 5 which has lost three of every four early steps, and calling that whole would be a wrong answer. Declaring the run's schedule ends it.
An upgrade straight from format 4 still knows better. For a run that has several sites, each now also keeps its last spacing, if that had lasted. This was first rejected, because it would hide the real gaps of a site that overlaps it. So it is marked apart from other inherited spacings, and holds only for days before any other site begins. The entry of the upgrade says whether it keeps them, so stored entries have the effect that they had.

**Cost.** If the first site is later given denser steps for those days, gaps among them are not listed, as for any inherited spacing.

**Tests.** `tests/compatibility/test_runs_that_moved.py`.
