# The `overall-total` of `step=0/48/72` leaves out the first 48 hours

**Status.** Fixed. The fix of 743 had caused it.

**Found by.** A model testing the fixes of reads and schedules.

**How it showed.** A running total was stored every 6 hours. The total of `step=0/48/72` was that of hours 48 to 72, and was called whole. The last release gave all 72 hours.

**Cause.** Step 0 covers no time, and is dropped before the first total is chosen. Step 48 then looked like the first that was asked for.

**Fix.** A forecast whose step 0 is in the answer counts from its start.

**Cost.** None.

**Tests.** `test_totals_since_the_start_of_one_forecast` in `tests/reductions/test_meanings.py`.
