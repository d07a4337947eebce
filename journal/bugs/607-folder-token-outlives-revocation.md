# The folder's admin token outlives its revocation if the operator's clock was fast

**Status.** Open.

**Found by.** A model testing the operator's tools.

**How it showed.** The promise is that `revoke --subject` ends all that subject's tokens so far, and
that one machine's wrong clock lets no token outlive its revocation. The operator's machine was
three hours fast at a deployment. Another admin then revoked the subject `admin`, and got "Revoked."
The folder's token went on working, and issued an admin token. The revocation must come before the
true time has passed the token's date. `token list` does not show this token, so nothing tells.

**Cause.** `init_federation` in `security/federation/bundles.py` dates the token by the operator's
clock. Unlike a gateway's tokens, its date never reaches `record_issue`, so `Access.revoke` cannot
date the revocation after it.

**Fix.** None yet. Refuse a token whose date is ahead of both the site's time and its subject's last
recorded issue, and record such a date, so that a revocation covers it. Or date the folder's token a
day back, as certificates are, with a way to follow a revocation.

**Tests.** `test_the_folder_s_token_is_revoked_whatever_the_operator_s_clock` in
`tests/operations/test_doubted_clocks.py`, which is expected to fail.
