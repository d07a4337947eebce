# 401. `extend` of some hours freezes a site

**Status:** fixed.

**Found by** a model testing the storage core.

**How it showed.** Extending the six-hourly steps of a 30-year hourly run stopped every gateway of the site for up to 45 s (B6).

**Cause.** The rule copied all of the stream's expiries once for each range of steps, and there were 43,800 ranges.

**Fix.** It goes through them once for each stream and expiry. The effect is the same, so this holds in every format. The longest wait for an answer is now 0.2 s.

**Cost.** None.

**Tests.** `tests/simulations/test_lasting.py`.
