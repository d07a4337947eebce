# A stripe is rewritten again and again while it expires

**Status.** Fixed.

**Found by** a model reviewing the write path, with a scaled rolling window.

**How it showed.** With 20 runs, a byte was written into shards 5.4 times, where sealing and one merge take 2.5. No answer was wrong.

**Cause.** A stripe was rewritten whenever a quarter of it was dead, unless all the rest expired within a few hours. A deep stripe of such a site takes 36 hours to expire.

**Fix.** A stripe is left alone while its next step expires soon. [The design](../expiring-in-place.md) has the rule for a full site.

**Cost.** Expired steps take 2.6% of the site with 20 runs, and 13% with 100.

**Tests.** `tests/gateway/sealing/test_rolling_window.py`.
