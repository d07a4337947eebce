# 2845. Tokens from before format 6 outlast their issuer's group

**Status.** Fixed.

**Found by.** A model testing the operator's tools.

**How it showed.** A signed-in admin had issued a token and ordered a mirror under version 0.4. Both went on after a later sign-in had shown her outside the group.

**Cause.** They name no grant, so any grant could serve for them, even one that the sign-in had ruled out.

**Fix.** They count as coming from every grant at the time of their issue, and lose grants as newer ones do.

**Cost.** None.

**Tests.** `test_a_token_that_names_no_grant_ends_once_its_issuer_has_left_the_group` in `tests/security/test_lost_grants.py`.
