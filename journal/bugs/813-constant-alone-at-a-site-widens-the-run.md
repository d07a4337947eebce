# A constant that is all a site has of a run makes the days since its date due

**Status.** Fixed.

**Found by.** A model testing the fixes of reads and schedules.

**How it showed.** A run had days 4 to 6 at one site, and a mask dated day 1 at another. `date=all` for its temperature was refused, with days 1 to 3 absent. With the mask at the first site it was whole. A copied mask does the same once the run's first days expire. The promise: a constant makes no dates due, and a run whose oldest steps have expired is whole.

**Cause.** `told` in `query/completeness/runs.py` counts lone fields towards the run's span if the site has no others of that run. It cannot see that another site has a series.

**Fix.** A site never counts a constant towards the span. The entry gateway does so only if no site has a series of that run. See [What is due in any order](../due-in-any-order.md).

**Tests.** `test_a_constant_that_is_all_its_site_has_of_a_run_makes_nothing_due` in `tests/query/test_one_judge.py`.
