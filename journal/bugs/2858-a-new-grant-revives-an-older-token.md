# 2858. A new grant revives an older token

**Status.** Open.

**Found by.** A model testing the fixes of rights.

**How it showed.** A signed-in admin had issued an admin token and ordered a mirror under version 0.4. Both ended when she left the group. The operator later gave the role to another group, which she was never in, and both worked again. In version 0.4 they never ended.

**Cause.** Such a token names no grant. `with_grants_named` in `security/claims.py` takes it to come from all the present grants, and no sign-in has ruled out the new one.

**Fix.** None has been tried.

**Cost.** None.

**Tests.** `test_a_grant_to_another_group_revives_no_token` in `tests/security/test_lost_grants.py` is expected to fail. It covers the token, and not the mirror.
