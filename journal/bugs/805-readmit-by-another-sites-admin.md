# Another site's admin readmits a user, who stays blocked

**Status.** Fixed. The fix of [735](735-readmit-misses-a-sites-revocation.md) left it.

**Found by.** A model testing the fixes of the clients and of tokens.

**How it showed.** Kestrel's admin revoked one of its writers. Orca's admin readmitted her, and the command reported success. She was still refused.

**Cause.** `Access.readmit` looked for a revocation of the whole lake, but not for one of another site.

**Fix.** It gives `Forbidden`, and names the site, if only other sites' revocations stand.

**Cost.** None.

**Tests.** `tests/security/test_sign_in_orders.py`.
