# 3103. Someone who leaves their last group keeps what acts for them

**Status.** Fixed.

**Found by.** A model testing sign-in.

**How it showed.** An admin left her only group, and her next sign-in was refused. A token that she had issued went on reading private fields.

**Cause.** Keycloak omits an empty list of groups, and only a claim that was there ruled a group out.

**Fix.** An absent claim rules its groups out too.

**Cost.** A client that asks for a token without the claim ends that user's issued tokens and mirrors, so the provider must put it into every token for the lake.

**Tests.** `test_an_absent_claim_rules_its_groups_out_as_an_empty_one_does` in `tests/security/test_claims.py`.
