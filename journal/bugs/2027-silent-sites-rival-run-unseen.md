# 2027. Silent sites rival run unseen

**Status.** Fixed.

**Found by.** A model testing the clients.

**How it showed.** A growing run in another calendar lies at a site that falls silent, and the lake has heard of all its steps. A request that leaves out the key which tells it from another run gets that other run as whole, on the latest dates (8 of 40). Gregorian runs are refused, as rule 1 of missing-data.md says.

**Cause.** `gateway/other_sites/searching.py`, `SummarySearch.live` caps the last heard step by `request.base_bounds()` in Gregorian seconds, so the summary's schedule is never lengthened.

**Fix.** No whole answer has a key filled in without a site. See [the decision](../which-sites-a-request-waits-for.md#left-out-keys-need-every-site). The summary's schedule is also lengthened in each variable's own calendar.

**Cost.** A request that leaves out a key needs every site.

**Tests.** `a_silent_sites_other_grid_counts_on_the_dates_that_it_has` in `tests/simulation/site_scenes.py`.
