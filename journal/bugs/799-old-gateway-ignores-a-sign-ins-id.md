# In a rolling upgrade, a sign-in that is revoked by its id works on at old gateways

**Status.** Fixed. It is a leak. The fix of [734](734-sign-in-outlives-revocation-by-id.md) caused it.

**Found by.** A model testing the fixes of the clients and of tokens.

**How it showed.** One of two sites was upgraded. `revoke --id sign-in:ana` reported success at every site, and the other site went on accepting the very token that had been listed. The release refuses that token, though not its renewals.

**Cause.** Gateways of the release store such an id, and match no token with it.

**Fix.** While a gateway was last heard running an older release, the order is refused, and says to revoke by subject. Revoking the subject unasked was rejected, since that ends its other tokens for good.

Since format 5, gateways from before format 4 cannot run beside new ones. So no gateway ignores such an id, and the refusal is gone.

**Tests.** `tests/security/test_sign_in_orders.py` revokes a sign-in by its id.
