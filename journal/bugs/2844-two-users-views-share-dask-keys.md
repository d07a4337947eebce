# 2844. One user's chunked view gets another's values

**Status.** Fixed.

**Found by.** A model testing the clients and connectors.

**How it showed.** Two users in different projects opened one selector at one snapshot. Computed together, or on one scheduler, both views had the first user's private values.

**Cause.** Dask's name for a view came from its query, snapshot and sites, which were the same for both.

**Fix.** The name also covers the series that the user's listing has.

**Cost.** None.

**Tests.** `test_two_users_chunked_views_of_one_selector_keep_their_own_values` in `tests/security/test_private_grids.py`.
