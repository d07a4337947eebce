# 1503. A rival pulls a reinstated step ahead

**Status.** Fixed.

**Found by.** Random histories that were drawn with more cuts.

**How it showed.** One call reinstated days 1 and 2. A late subscriber heard of day 2 first, from a site that had only a copy of it.

**Cause.** Day 2 rightly waited for the other log. But that log's next change had a rival further on in the first log, and the merge followed this wait back to day 2 without asking again. [Bug 1501](1501-order-waits-for-a-second-copy.md) came through the same gap.

**Fix.** A reinstated step is barred while an earlier one of its call is unheard, however the merge comes to it. If every log leads to a barred step, the log with the earlier one goes on.

**Tests.** `tests/simulations/test_causes_of_withdrawals.py`.
