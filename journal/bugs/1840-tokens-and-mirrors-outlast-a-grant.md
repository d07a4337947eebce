# A view's token and a mirror outlast their user's grant

**Status.** Fixed. Open: issued tokens outlast their admin's leaving a group at the provider.

**Found by.** A model testing rights and libraries.

**How it showed.** A project was taken out of a grant. The user's read-only token went on downloading its new fields, and her mirror went on copying them. Tokens that a signed-in admin had issued lasted too.

**Cause.** All hold a copy of the user's rights, which nothing compared with the grants.

**Fix.** An identity has marks of the grants that its sign-in matched, and passes them on to the tokens that it issues. It holds only while those grants still give all its rights.

**Cost.** Removing `sign_in`, or changing its issuer, ends the tokens that signed-in admins have issued. The lake is not told when the provider takes a user out of a group, so revoke such a user.

**Tests.** `tests/security/test_lost_grants.py`.
`test_issued_tokens_end_when_their_admin_has_left_the_group` in `tests/security/test_open_gaps.py` is expected to fail.
