# The rerun of one month hides the later ones

**Status.** Fixed in format 5. See [explicit attempts](../explicit-attempts.md).

**Found by.** A review of the manual, and then shown on real processes.

**How it showed.** January was sent again with `supersede`, and February and March were hidden. February's first try then got `Conflict`, since January's second had taken it.

**Cause.** `supersede` had no end.

**Fix.** `restart` names its range.

**Tests.** `test_a_month_is_rerun_after_later_months_exist` and `test_each_month_counts_its_own_tries` in `tests/cluster/simulations/test_restarts.py`.
