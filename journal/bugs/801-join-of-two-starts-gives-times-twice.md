# A join of runs that start on different dates gives shared times twice

**Status.** Fixed.

**Found by.** A model testing the fixes of the clients and of tokens.

**How it showed.** Two runs count their steps from starts a day apart, and overlap. With `join=expver`, one series had both runs' fields for the shared valid times, also when asked by `valid`. The manual says that each time comes from the first run that has it (Q7). Each field has its true key, and a statistic over time is refused for the overlap.

**Cause.** `settle_precedence` in `query/match/choice.py` compares fields by date, time and step.

**Fix.** A join in which two runs deliver one valid time is refused, with that time and both runs. Refusing every such join would have ended joins of forecast archives, where each run repeats its own valid times. Those are still joined by date, time and step.

**Cost.** Such runs must be asked for steps that do not overlap.

**Tests.** `tests/reductions/test_two_runs.py`.
