# 2032. Nearest valid needs every site

**Status.** Open.

**Found by.** A model testing the clients.

**How it showed.** While a site that never held the run is down, a request that gives every key is refused as incomplete if its points have `nearest: valid`. Without that it is whole.

**Cause.** By reading: `client/read/valid_cells.py`, `with_valid_cells` begins with `lake.keys`, and `query/completeness/verdict.py`, `judge` calls every listing incomplete while any site is silent.

**Fix.** None has been tried.

**Tests.** `test_valid_cells_need_only_the_run_s_holders` in `tests/cluster/failures/test_what_a_silent_site_may_have.py` is expected to fail.
