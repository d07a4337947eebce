# Access outlived its end in four ways

**Status.** Fixed.

**Found by.** Models testing access and clocks, each of which saw one case once.

**How it showed.** An upload was saved 8 s after its token was revoked. A Polytope result could be fetched after its grant was removed. A token that was issued behind a cut, with the clocks ahead, survived its subject's revocation. A site's admin was told that it had revoked a token which went on working.

**Cause.** Rights were checked only when a call began. The result's link checked the token but not its projects. Tokens and revocations were ordered by clocks. A site's revocation touches only that site's tokens, and nothing looked whether it touched any.

**Fix.** A call checks its caller again after each chunk of an upload, after any other body, and before a subscriber is given events. The link checks the bearer's present projects. A token's `iat` now places it just after the revocations that its site knew of, so every other revocation ends it. A site's admin gets `Forbidden` if all the working tokens that it names are another's.

**Cost.** A token that a cut-off site issues after a revocation elsewhere ends when the link returns, and has to be issued again. `iat` of the lake's own tokens is no longer a time of day. Each chunk of an upload costs a few look-ups.

**Tests.** The last three of `tests/operations/test_out_of_step.py`, and `test_a_result_cannot_be_fetched_once_its_grant_has_gone` in `tests/frontends/test_sign_in.py`.
