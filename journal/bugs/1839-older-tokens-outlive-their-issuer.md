# Tokens from before format 5 outlive the admin who issued them

**Status.** Fixed, wherever the lake has any trace that the subject was an admin. The rest [no lake can know](../../docs/promises.md#what-no-lake-can-know).

**Found by.** A model reproducing a known limit.

**How it showed.** An admin token from release 0.3 read a private run after its issuer was revoked.

**Cause.** Such tokens do not name their issuer.

**Fix.** Revoking a known admin also ends all such tokens within that admin's reach, and those issued with them, but not the folder's. An unknown subject does not count as an admin, since a slip in its spelling would stop every older job. The first fix knew an admin only until their token expired, so each site now keeps the subjects of all the admins' tokens that it has listed.
An admin also counts if their expired token is still stored, or a stored token names them as its issuer.
So does any subject that was issued a token, and has none left that shows its role. Since format 4 the revocations have noted each such subject for good, for another purpose. [An earlier trial](../what-sites-cannot-know.md#rights) counted every subject that the lake does not list, and so let a misspelt name stop a model.
What is left is a former admin who now has a reader's token, or who had no token after format 3. The catalog is then the same as for one who never was an admin.

**Cost.** Jobs with such tokens need new ones, unless the admin is revoked with `--keep-issued`. Revoking an analyst whose tokens have all expired ends them too.

**Tests.** The tests of tokens of unknown issuer in `tests/security/test_issuers.py`. `test_older_tokens_end_with_a_subject_whose_role_is_no_longer_known` is the latest. What remains is a test in `tests/security/test_open_limits.py`, which is expected to fail.
