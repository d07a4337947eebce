# 1303. Passing over an expired rival skips the next version

**Status.** Fixed.

**Found by.** Random histories of 20 calls, seed 103042, once [bug 1302](1302-expired-rival-comes-last.md) was fixed.

**How it showed.** A rival expired, and its site saved the key again. A subscriber that resumed inside the rival's step heard of a field twice.

**Cause.** A version that is gone is passed over together with its withdrawal. The site's next change of the field was taken for that withdrawal, even if it saved a new version.

**Fix.** Only a change that hides the field is passed over with it.

**Tests.** `tests/simulations/test_causes_of_withdrawals.py`.
