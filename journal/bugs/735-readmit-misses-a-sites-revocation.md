# `readmit` reports success, and the user stays blocked

**Status.** Fixed.

**Found by.** A model testing the operator's tools.

**How it showed.** `revoke --subject` blocks sign-ins until `token readmit`. A site's admin revoked one of its writers, and the admin of the whole lake readmitted her. The command said `Readmitted.`, but every new sign-in was refused. A site's admin also gets `Readmitted.` for a revocation of the whole lake, which it rightly cannot lift.

**Cause.** `readmit` in `gateway/http/operations.py` lifts only the revocation with the caller's own scope, and does not look whether another remains.

**Fix.** The lake's admin lifts the revocations of every site. A site's admin gets `Forbidden` while one of the whole lake stands.

**Cost.** One entry for each site with each readmission.

**Tests.** `test_the_lakes_admin_readmits_a_user_whom_a_sites_admin_revoked` in `tests/security/test_sign_in_orders.py`.
