# The folder's admin token outlives its revocation if the operator's clock was fast

**Status.** Fixed.

**Found by.** A model testing the operator's tools.

**How it showed.** The promise is that `revoke --subject` ends all that subject's tokens so far, and
that one machine's wrong clock lets no token outlive its revocation. The operator's machine was
three hours fast at a deployment. Another admin then revoked the subject `admin`, and got "Revoked."
The folder's token went on working, and issued an admin token. The revocation must come before the
true time has passed the token's date. `token list` does not show this token, so nothing tells.

**Cause.** `init_federation` in `security/federation/bundles.py` dates the token by the operator's
clock. Unlike a gateway's tokens, its date never reaches `record_issue`, so `Access.revoke` cannot
date the revocation after it.

**First fix.** A token that is dated over a minute ahead of the site's time, and that no gateway issued, is refused if its subject has ever been revoked, and its id is then revoked too. Otherwise its date is recorded as an issue, so that a later revocation covers it. Dating the folder's token a day back was rejected, since it would lock the operator out for a day after a revocation.

`deploy` ends with `reload`, which shows the token to every gateway. One that none sees before its date is still missed. It has the very bytes of a token that was made at that date by a right clock, after the revocation, and that one must work: it is how an operator gets back in.

**Fix.** That last argument was wrong, since the token need not carry a date. It now comes before every revocation of its subject, and the deployed file `token.id` exempts one token. Revoking `admin` also revokes that id. See [tokens that end with their issuer](../tokens-and-issuers.md). The first fix is gone.

**Tests.** `test_the_folder_s_token_is_revoked_whatever_the_operator_s_clock` and the next in `tests/operations/test_doubted_clocks.py`, and `tests/security/test_issuers.py`.
