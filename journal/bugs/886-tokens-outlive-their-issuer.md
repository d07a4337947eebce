# Tokens outlive their issuer, and a pickled view holds all rights

**Status.** Fixed.

**Found by** a model testing the release.

**How it showed.** A revoked admin's tokens went on working. A lazy view that was sent to Dask's workers carried a token that could withdraw.

**Cause.** A token did not name its issuer, and a view pickled its whole connection.

**Fix.** See [tokens that end with their issuer](../tokens-and-issuers.md).

**Tests.** `tests/security/test_issuers.py`.
