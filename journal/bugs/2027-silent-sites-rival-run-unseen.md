# 2027. Silent sites rival run unseen

**Status.** Open.

**Found by.** A model testing the clients.

**How it showed.** A growing run in another calendar lies at a site that falls silent, and the lake has heard of all its steps. A request that leaves out the key which tells it from another run gets that other run as whole, on the latest dates (8 of 40). Gregorian runs are refused, as rule 1 of missing-data.md says.

**Cause.** By reading: `gateway/other_sites/searching.py`, `SummarySearch.live` caps the last heard step by `request.base_bounds()` in Gregorian seconds, so the summary's schedule is never lengthened.

**Fix.** None has been tried.

**Tests.** `test_a_rival_run_in_another_calendar_is_not_passed_over` in `tests/cluster/failures/test_what_a_silent_site_may_have.py` is expected to fail.
