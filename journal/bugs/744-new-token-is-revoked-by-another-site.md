# After clocks were ahead, another site can revoke a subject's new token

**Status.** Fixed. The fix for [the folder's token](607-folder-token-outlives-revocation.md) caused it.

**Found by.** A model testing the operator's tools.

**How it showed.** `revoke --subject` ends only the tokens that were issued so far. A subject was revoked while Kestrel's clocks were 30 days ahead. With the clocks right again, Kestrel issued it a new token, which worked there. It was shown at Orca at once, and refused as revoked. From then on it was refused at Kestrel too, though nobody had revoked it. Without the jump it went on working. The window is about a second, or by reading as long as a cut between the sites lasts.

**Cause.** The new token is dated just after the revocation, and so in the future. A site that has not yet heard of the issue takes it for a folder's token from a fast clock (`Access._is_postdated`), and `record_postdated` then revokes its id at every site.

**Fix.** A token whose date is the very next after its subject's revocation was placed there by a gateway, and is not taken for one of a fast clock. Marking all tokens that gateways issue was rejected, since a later revocation at a site that knew of neither would then miss them.

A site that had heard neither of the revocation nor of the token, and had an older revocation of that subject, still refused it. That ended when the folder's token lost its date ([607](607-folder-token-outlives-revocation.md)): no token is now judged by comparing its date with a clock.

**Tests.** `test_a_new_token_works_at_a_site_that_has_not_heard_of_it` and the next in `tests/operations/test_tokens_across_sites.py`.
