# 1959. Expiry stays late after a site's outage

**Status.** Open.

**Found by.** A model reading the journal for what was left unfixed.

**How it showed.** A week after an outage of a day, expiry is still a day late. Only `accept-clocks` ends that.

**Cause.** The site cannot tell an outage from clocks that have jumped: see [the design](../the-last-minute.md).

**Fix.** None has been tried.

**Cost.** None so far.

**Tests.** `test_expiry_catches_up_with_a_site_s_outage` in `tests/operations/test_open_bugs_of_sites.py` is expected to fail.
