# 2093. Repeated smoothing applied once

**Status.** Fixed.

**Found by.** A model reproducing earlier suspicions.

**How it showed.** `centred-3-mean/centred-3-mean` gives the series smoothed once, with no error. The same two stages as mappings smooth it twice.

**Cause.** `_from_words` in query/parse/reduce.py joins neighbouring words over the same thing into one stage, even if they name the same statistic.

**Fix.** Among words, a running statistic that is repeated begins a further stage.

**Cost.** None.

**Tests.** `test_a_repeated_smoothing_is_applied_twice` in `tests/reductions/test_selected_times.py`.
