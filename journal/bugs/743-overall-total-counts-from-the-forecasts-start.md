# The `overall-total` of a range of steps counts from the forecast's start

**Status.** Fixed.

**Found by.** A model reviewing the statistics.

**How it showed.** For rain that is stored as a running total, `step=48/to/72` with `overall-total`
gave all that fell from step 0 to 72. `daily-sum` gave the third day alone.

**Cause.** A run's first total was only subtracted if it reached into an earlier calendar period,
and the period `all` has none.

**Fix.** It is also only subtracted if it is longer than the next difference, and holds steps that
were written and not asked for. So `step=all` and `step=24/48/72` still count from the start.

**Cost.** Such a plan needs format 4, so an older client or site refuses it and asks to be upgraded.

**Tests.** `test_totals_since_the_start_of_one_forecast` in `tests/reductions/test_meanings.py`.
