# A view's token and a mirror outlast their user's grant

**Status.** Fixed. What acts for a user who shows the lake no further token ends with a lease. Until then, [no lake can know](../../docs/promises.md#what-no-lake-can-know) that they have left.

**Found by.** A model testing rights and libraries.

**How it showed.** A project was taken out of a grant. The user's read-only token went on downloading its new fields, and her mirror went on copying them. Tokens that a signed-in admin had issued lasted too.

**Cause.** All hold a copy of the user's rights, which nothing compared with the grants.

**Fix.** An identity has marks of the grants that its sign-in matched, and passes them on to the tokens that it issues. It holds only while those grants still give all its rights. A later sign-in whose claim rules a grant out takes that mark from all earlier identities of the person, and this spreads like a revocation. A token that lacks only a scope rules nothing out, since a client may ask for less than its user has. One that lacks the claim [does](3103-last-group-never-lost.md).
At first that was recorded only if a listed token or a mirror rested on the grant, so an earlier sign-in or a view's token ended only at one gateway, until it restarted. Recording every group that a user is outside would take users times grants. So the lake records when it first sees a user in a group, and then when it sees them outside it.
A user who never signed in again kept everything for good. So a grant now lapses when no sign-in has shown it for `sign_in.lease`, and holds again with the next. The record of being in a group is renewed 30 times in a lease, so it needs no new kind of entry.
The default is 90 days. Thirty would match a token's default lifetime, but would stop a model during a long holiday. Leases count from when a lake first ran with them, since 8d14093c recorded only a user's first sign-in, and the upgrade would have stopped every older token at once.

**Cost.** An absence of over 90 days stops an admin's issued tokens and a writer's mirrors, and nothing warns of it beforehand. One entry in each catalog when a user is first seen in a group, one every three days while they use the lake, and one when they leave it. Removing `sign_in`, or changing its issuer, ends the tokens that signed-in admins have issued.

**Tests.** `tests/security/test_lost_grants.py`.
