# 1957. Bounds that end at the last sample spoil longer statistics

**Status.** Open.

**Found by.** [An independent tester](../breaking-prepared-reads.md).

**How it showed.** Twelve monthly means whose bounds end six hours early, as CDO's do, give `Incomplete` for a yearly mean. The upload must give `timespan`.

**Cause.** The bounds are taken as they are, so the periods are not the calendar's months.

**Fix.** None has been tried.

**Cost.** None so far.

**Tests.** `test_months_that_end_at_their_last_sample_give_a_yearly_mean` in `tests/cf/test_open_bugs_of_files.py` is expected to fail.
