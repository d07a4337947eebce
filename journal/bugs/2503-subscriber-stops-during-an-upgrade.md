# 2503. A subscriber stops during a rolling upgrade

**Status.** Fixed.

**Found by.** Reading the fixes of subscriptions.

**How it showed.** A new gateway could neither resume from a sequence nor move a cursor at a site whose gateway was of the last release.

**Cause.** The fixes of [2007](2007-sequence-moves-after-copy.md) and [2008](2008-cursor-lost-with-removed-site.md) added fields to three calls, and a process refuses a field that it does not know.

**Fix.** Those fields go only to sites whose gateways read format 6. Going by the catalog's format left them out in a new federation's first seconds.

**Cost.** None.

**Tests.** `test_a_subscriber_resumes_and_acknowledges_steps_of_the_last_release` in `tests/compatibility/test_earlier_releases.py`. Since format 7 no two releases run side by side, so the case cannot arise: see [one release at a time](../one-release-at-a-time.md).
