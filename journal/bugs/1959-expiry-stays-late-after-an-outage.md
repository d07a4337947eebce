# 1959. Expiry stays late after a site's outage

**Status.** Open.

**Found by.** A model reading the journal for what was left unfixed.

**How it showed.** A week after an outage of a day, expiry is still a day late. Only `accept-clocks` ends that.

**Cause.** The site cannot tell an outage from clocks that have jumped: see [the design](../the-last-minute.md).

**Fix.** None is possible for a site by itself. After every machine has rebooted, a day's outage and clocks that are a day ahead leave the same notes, and the same readings from then on. Believing the clocks after some days was tried, and [expired steps early](111-clocks-ahead-across-a-restart.md), which loses data, while a late expiry only takes room. Other sites' clocks could bear the time out, but they may share the wrong time server.

**Cost.** None so far.

**Tests.** `test_expiry_catches_up_with_a_site_s_outage` in `tests/operations/test_open_bugs_of_sites.py` is expected to fail.
