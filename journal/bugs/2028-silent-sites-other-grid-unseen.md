# 2028. Silent sites other grid unseen

**Status.** Open.

**Found by.** A model testing the clients.

**How it showed.** A run lies on two grids at two sites, and one site falls silent long after its fields were heard of. A request without `gridspec`, which is ambiguous while both answer, now gets the remaining grid as whole. `filled_in` is empty, so CSV and GRIB carry no mark, and `without_filling_in()` answers too. Any other key is refused in the same case.

**Cause.** By reading: `query/completeness/verdict.py`, `_decide_case` looks for a silent site's rivals only by hard keys, and `query/match/choice.py`, `settle_soft_keys` sees no times for a silent holding.

**Fix.** None has been tried.

**Tests.** `test_another_grid_is_not_passed_over` in `tests/cluster/failures/test_what_a_silent_site_may_have.py` is expected to fail.
