# A sign-in that is revoked by its id goes on working

**Status.** Fixed. It is a leak.

**Found by.** A model testing the operator's tools.

**How it showed.** The manual says that an admin can list and revoke sign-ins, by `--subject` or by the `--id` that `list` prints, and that a revocation stops new calls at once. A sign-in was revoked by the id in its row. The command said `Revoked.`, and the user's very next command worked. With `--subject` it was refused.

**Cause.** The id is a hash of the one access token that a gateway saw last (`security/claims.py`). A client that gets 401 renews its token, and the new one has another id.

**Fix.** A sign-in is listed as `sign-in:SUBJECT`. Revoking that id blocks the subject's sign-ins until `readmit`, and leaves its other tokens. Refusing `--id` was rejected, since the manual allows it.

**Cost.** The listed id of a sign-in has another form. Gateways of an earlier release do not heed such a revocation.

**Tests.** `test_a_sign_in_that_is_revoked_by_its_listed_id_ends` in `tests/security/test_sign_in_orders.py`.
