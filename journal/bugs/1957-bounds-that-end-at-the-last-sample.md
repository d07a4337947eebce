# 1957. Bounds that end at the last sample spoil longer statistics

**Status.** Fixed.

**Found by.** [An independent tester](../breaking-prepared-reads.md).

**How it showed.** Twelve monthly means whose bounds end six hours early, as CDO's do, give `Incomplete` for a yearly mean. The upload must give `timespan`.

**Cause.** The bounds are taken as they are, so the periods are not the calendar's months.

**Fix.** If most of a file's periods, and at least two, lack the same step of a day or less, those are whole months or years. One period alone may be a mean of 30 days, and a day's bounds may be those of its daytime, so both still need `timespan`.

**Cost.** Such fields now have `timespan=1mo`. Withdraw those that an earlier release saved without it, and ingest the files again.

**Tests.** `test_months_that_end_at_their_last_sample_give_a_yearly_mean` in `tests/cf/test_ordinary_files.py`, and `test_only_months_that_all_lack_one_step_are_whole` in `tests/cf/test_times.py`.
