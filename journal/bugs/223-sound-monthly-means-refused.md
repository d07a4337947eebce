# 223. Sound monthly means are refused

**Status:** partly fixed.

**Found by** a model reviewing the release.

**How it showed.** Twelve monthly means with steps such as `0-744` were refused for `step=all`. Version 0.2 served them. So it did members with different time steps, a late parameter, and a run with one stray step.

**Cause.** Each month's length was taken for a step that every month owes. The other three send the same bytes as a run that has lost fields.

**Fix.** If every step of a mean or total is the length of its calendar months, only that step is due for each date.
The other three stay refused until a writer declares them, which the refusal spells out. Serving them would call a loss whole.

**Cost.** None.

**Tests.** `tests/query/test_one_judge.py`, with the open cases as expected failures.
