# `login` ends at one 503 from the provider's proxy

**Status.** Fixed. The fix for [one timeout](415-login-ends-at-one-timeout.md) left it.

**Found by.** A model testing the operator's tools.

**How it showed.** While `login` waited for the user to confirm, one poll got a 503, as from a proxy whose provider restarts. The command ended with `the provider refused: status 503`, although the code was still good. A poll that gets no answer at all is repeated.

**Cause.** `_post` in `client/net/login.py` takes every HTTP error for a refusal.

**Fix.** 429 without a reason, and any status from 500, count as no answer. A renewal that meets one keeps its sign-in, as before.

**Cost.** None.

**Tests.** `test_the_wait_for_a_confirmation_outlasts_an_error_of_the_providers_proxy` in `tests/security/test_sign_in_orders.py`.
