# 2032. Nearest valid needs every site

**Status.** Fixed.

**Found by.** A model testing the clients.

**How it showed.** While a site that never held the run is down, a request that gives every key is refused as incomplete if its points have `nearest: valid`. Without that it is whole.

**Cause.** `client/read/valid_cells.py`, `with_valid_cells` begins with `lake.keys`, and `query/completeness/verdict.py`, `judge` calls every listing incomplete while any site is silent.

**Fix.** The listing may be partial. The request itself, at the listing's snapshot, says what is missing.

**Cost.** None.

**Tests.** `valid_cells_and_masks_need_no_silent_site_if_they_give_every_key` in `tests/simulation/site_scenes.py`.
