# 632. A correction does not lengthen its step's variables at another site

**Status:** fixed.

**Found by** a model testing the fixes of corrections and withdrawals.

**How it showed.** Orca had one variable of a step, and Lynx the other. The first was corrected with a later `expires`. The second expired at its old time, and `param=all` called the rest whole (B3).
The fix of [210](210-half-a-step-expires.md) left this.

**Cause.** A site lengthened its part of a step only if it had one of the corrected fields.

**Fix.** The sites first say which steps had a field corrected. Then each lengthens its part of those.

**Cost.** One more round trip for a correction that names an expiry.

**Tests.** `tests/cluster/simulations/test_amending.py`.
