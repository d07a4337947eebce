# 2020. Undated schedule keeps old start

**Status.** Fixed.

**Found by.** A model testing the clients.

**How it showed.** In another calendar, a declaration without dates does not replace an earlier one with dates. The old first date stays due, so `date=all` is refused with fields `absent` that no schedule calls for.

**Cause.** `query/schedules/declared.py`, `Output.spans` gives a dateless part the Gregorian days only, so `covers` keeps the earlier declaration and `first_day` still counts it.

**Fix.** Readers of the declarations pass over all that precede one without dates. `merge` is unchanged, since stored entries rest on it.

**Cost.** None.

**Tests.** `test_an_undated_schedule_replaces_a_dated_one` in `tests/query/test_what_is_named_is_due.py`.
