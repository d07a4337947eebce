# 2020. Undated schedule keeps old start

**Status.** Open.

**Found by.** A model testing the clients.

**How it showed.** In another calendar, a declaration without dates does not replace an earlier one with dates. The old first date stays due, so `date=all` is refused with fields `absent` that no schedule calls for.

**Cause.** By reading: `query/schedules/declared.py`, `Output.spans` gives a dateless part the Gregorian days only, so `covers` keeps the earlier declaration and `first_day` still counts it.

**Fix.** None has been tried.

**Tests.** `test_an_undated_schedule_replaces_a_dated_one` in `tests/query/test_what_is_named_is_due.py` is expected to fail.
