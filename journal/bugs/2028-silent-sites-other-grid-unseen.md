# 2028. Silent sites other grid unseen

**Status.** Fixed.

**Found by.** A model testing the clients.

**How it showed.** A run lies on two grids at two sites, and one site falls silent long after its fields were heard of. A request without `gridspec`, which is ambiguous while both answer, now gets the remaining grid as whole. `filled_in` is empty, so CSV and GRIB carry no mark, and `without_filling_in()` answers too. Any other key is refused in the same case.

**Cause.** `query/completeness/verdict.py`, `_decide_case` looks for a silent site's rivals only by hard keys, and `query/match/choice.py`, `settle_soft_keys` sees no times for a silent holding.

**Fix.** `silent_rivals` finds a silent site's holdings that have other soft keys at the delivered times. The answer is then incomplete, and the error gives the `gridspec` to add.

**Cost.** A summary has only a schedule's span and steps, so another grid within that span counts even if its times lie between those delivered.

**Tests.** `a_silent_sites_other_grid_counts_on_the_dates_that_it_has` in `tests/simulation/site_scenes.py`.
