# Tokens from before format 5 outlive the admin who issued them

**Status.** Fixed, wherever the lake has any trace that the subject was an admin. The rest [no lake can know](../../docs/promises.md#what-no-lake-can-know).

**Found by.** A model reproducing a known limit.

**How it showed.** An admin token from release 0.3 read a private run after its issuer was revoked.

**Cause.** Such tokens do not name their issuer.

**Fix.** Revoking a known admin also ends all such tokens within that admin's reach, and those issued with them, but not the folder's. An unknown subject does not count as an admin, since a slip in its spelling would stop every older job. The first fix knew an admin only until their token expired, so each site now keeps the subjects of all the admins' tokens that it has listed.
An admin also counts if their expired token is still stored, or a stored token names them as its issuer. Beyond that, a catalog from before format 6 is the same whether the subject was an admin or a reader. To take every such subject for an admin would let the revocation of a former analyst stop every older job for good.

[Trying that](../what-sites-cannot-know.md#rights) for subjects that the lake does not list closed the leak, and let a misspelt subject stop a model.

**Cost.** Jobs with such tokens need new ones, unless the admin is revoked with `--keep-issued`. Nothing is stored about an admin whose last token expired before format 6, so revoke `admin` or each token for such a one.

**Tests.** The tests of tokens of unknown issuer in `tests/security/test_issuers.py`. What remains is a test in `tests/security/test_open_limits.py`, which is expected to fail.
