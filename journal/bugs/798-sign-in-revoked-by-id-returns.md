# A revoked access token works again after `readmit`

**Status.** Fixed. It is a leak. The fix of [734](734-sign-in-outlives-revocation-by-id.md) caused it.

**Found by.** A model testing the fixes of the clients and of tokens.

**How it showed.** A sign-in was revoked by its id, and its user readmitted. The access token from before the revocation then worked again. After `--subject` it stays refused, and so it does after `--id` in the release.

**Cause.** `Access.is_revoked` compared a token's date only with the revocation of its subject.

**Fix.** A sign-in's token is also compared with the revocation of its id.

**Cost.** None.

**Tests.** `tests/security/test_sign_in_orders.py`.
