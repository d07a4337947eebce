# A join of runs that start on different dates gives shared times twice

**Status.** Open. The release does the same.

**Found by.** A model testing the fixes of the clients and of tokens.

**How it showed.** Two runs count their steps from starts a day apart, and overlap. With `join=expver`, one series had both runs' fields for the shared valid times, also when asked by `valid`. The manual says that each time comes from the first run that has it (Q7). Each field has its true key, and a statistic over time is refused for the overlap.

**Cause.** `settle_precedence` in `query/match/choice.py` compares fields by date, time and step.

**Fix.** None yet. Comparing valid times throughout would drop forecasts that a request names, as where ERA5's last forecast overlaps ERA5T's first. It could be done for requests by `valid`, but must keep the step from which a running total is subtracted, and what is due must follow.

**Tests.** `tests/reductions/test_two_runs.py`, as an expected failure.
