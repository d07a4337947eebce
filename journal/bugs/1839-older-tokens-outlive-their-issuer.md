# Tokens from before format 5 outlive the admin who issued them

**Status.** Fixed. Open: they outlive an admin whose own token has expired.

**Found by.** A model reproducing a known limit.

**How it showed.** An admin token from release 0.3 read a private run after its issuer was revoked.

**Cause.** Such tokens do not name their issuer.

**Fix.** Revoking a known admin also ends all such tokens within that admin's reach, and those issued with them, but not the folder's. An unknown subject does not count as an admin, since a slip in its spelling would stop every older job.

**Cost.** Jobs with such tokens need new ones, unless the admin is revoked with `--keep-issued`. If the admin's own token has expired, revoke `admin` or each token.

**Tests.** `test_tokens_of_unknown_issuer_end_with_any_admin_but_not_with_a_reader` in `tests/security/test_issuers.py`.
`test_older_tokens_end_with_an_admin_whose_own_token_has_expired` in `tests/security/test_open_gaps.py` is expected to fail.
