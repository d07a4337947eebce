# A plain deploy stops the operator's mirror

**Status.** Fixed.

**Found by.** A model testing the operator's tools.

**How it showed.** Once `admin` had been revoked, a mirror that was ordered with the folder's next token stood still after the following deploy.

**Cause.** Only the token that is deployed just now was spared by that revocation.

**Fix.** A mirror goes by its token's [serial number](1838-revoked-admin-at-one-gateway.md) alone.

**Cost.** A mirror that was ordered with an earlier release's folder token has no such number, and must be ordered again.

**Tests.** `test_the_operators_mirror_outlasts_a_deploy_but_not_the_secret` in `tests/security/test_issuers.py`.
