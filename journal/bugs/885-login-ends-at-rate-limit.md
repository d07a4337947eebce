# `login` ends at one 429 that has a reason

**Status.** Fixed.

**Found by** a model testing the release.

**How it showed.** The provider limited its rate once while `login` waited, and the sign-in failed.

**Cause.** Any JSON error below 500 was read as the provider's refusal.

**Fix.** A 429 is tried again after a longer pause, whatever its body.

**Tests.** `tests/security/test_sign_in_orders.py`.
