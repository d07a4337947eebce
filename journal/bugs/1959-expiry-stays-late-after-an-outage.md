# 1959. Expiry stays late after a site's outage

**Status.** Fixed, in a lake of several sites.

**Found by.** A model reading the journal for what was left unfixed.

**How it showed.** A week after an outage of a day, expiry is still a day late. Only `accept-clocks` ends that.

**Cause.** The site cannot tell an outage from clocks that have jumped: see [the design](../the-last-minute.md).

**Fix.** None is possible for a site by itself. After every machine has rebooted, a day's outage and clocks that are a day ahead leave the same notes, and the same readings from then on. Believing the clocks after some days was tried, and [expired steps early](111-clocks-ahead-across-a-restart.md), which loses data, while a late expiry only takes room. Other sites' clocks may share the wrong time server, but their counts do not, so [those now end the delay](../after-a-power-cut.md#expiry-after-an-outage).

**Cost.** None so far.

**Tests.** `test_expiry_catches_up_only_once_another_site_has_counted_as_far` in `tests/operations/test_doubted_clocks.py`, and two in `tests/membership/test_clocks.py`.
