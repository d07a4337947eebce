# 415. `login` ends at one timeout, and keys without an id are refused

**Status:** fixed.

**Found by** a model reviewing what the code assumes of OIDC.

**How it showed.** By reading, and then in two tests. While `login` waited for the user to confirm, one poll without an answer ended it.
A provider that publishes a key without a `kid`, and puts one in its tokens, had every token refused (A16).

**Cause.** The poll did not catch the error. A key was tried only if its id equalled the token's.

**Fix.** The poll goes on, at twice the interval, as RFC 8628 says. A key without an id is tried for any token.

**Cost.** None.

**Tests.** `tests/security/test_login.py::test_the_wait_for_a_confirmation_outlasts_a_lost_answer`, and
`tests/security/test_claims.py::test_a_key_without_an_id_verifies_a_token_that_names_one`.
