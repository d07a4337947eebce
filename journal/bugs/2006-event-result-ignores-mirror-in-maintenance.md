# 2006. Event result ignores mirror in maintenance

**Status.** Fixed.

**Found by.** A model testing the rules across sites.

**How it showed.** A run has a whole copy at another site, and its first site closes. Requests are whole, but a subscriber with a `feature` stops at the first unheard step for the whole maintenance.

**Cause.** `gateway/following/versions.py`, `Versions.readers`, puts the closed site's log first. `query/events.py`, `Extraction.request_for`, then asks only that `site`.

**Fix.** That of [2005](2005-event-calls-mirrored-step-expired.md).

**Cost.** None.

**Tests.** `test_an_event_s_result_comes_from_a_copy_in_maintenance` in `tests/cluster/simulations/test_events_across_sites.py`.
