# A view's token and a mirror outlast their user's grant

**Status.** Fixed, but for a user who never shows the lake another token, which [no lake can know](../../docs/promises.md#what-no-lake-can-know): see [why](../what-sites-cannot-know.md#rights).

**Found by.** A model testing rights and libraries.

**How it showed.** A project was taken out of a grant. The user's read-only token went on downloading its new fields, and her mirror went on copying them. Tokens that a signed-in admin had issued lasted too.

**Cause.** All hold a copy of the user's rights, which nothing compared with the grants.

**Fix.** An identity has marks of the grants that its sign-in matched, and passes them on to the tokens that it issues. It holds only while those grants still give all its rights. A later sign-in whose claim rules a grant out takes that mark from all earlier identities of the person, and this spreads like a revocation. A token that lacks only a scope rules nothing out, since a client may ask for less than its user has. One that lacks the claim [does](3103-last-group-never-lost.md).
At first that was recorded only if a listed token or a mirror rested on the grant, so an earlier sign-in or a view's token ended only at one gateway, until it restarted. Recording every group that a user is outside would take users times grants. So the lake records when it first sees a user in a group, and then when it sees them outside it.

**Cost.** One entry in each catalog when a user is first seen in a group, and one when they leave it. Removing `sign_in`, or changing its issuer, ends the tokens that signed-in admins have issued. A provider tells the lake of a group only in a token that its user shows. So no lake can know that a user who never signs in again has left a group: revoke such a user.

**Tests.** `tests/security/test_lost_grants.py`.
