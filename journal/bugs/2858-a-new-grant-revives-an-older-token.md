# 2858. A new grant revives an older token

**Status.** Fixed.

**Found by.** A model testing the fixes of rights.

**How it showed.** A signed-in admin had issued an admin token and ordered a mirror under version 0.4. Both ended when she left the group. The operator later gave the role to another group, which she was never in, and both worked again. In version 0.4 they never ended.

**Cause.** Such a token names no grant. `with_grants_named` in `security/claims.py` takes it to come from all the present grants, and no sign-in has ruled out the new one.

**Fix.** Such a token counts as coming from the grants that its issuer is recorded to have or to have lost. Only if there is no such record does it count as coming from all, which are then recorded.

**Cost.** Each call with such a token looks through the site's revocations.

**Tests.** `test_a_grant_to_another_group_revives_no_token` in `tests/security/test_lost_grants.py`. A mirror's owner goes through the same function.
