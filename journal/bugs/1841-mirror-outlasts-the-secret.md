# A mirror outlasts the secret of its token

**Status.** Fixed.

**Found by.** A model following earlier leads.

**How it showed.** The secret was replaced. The mirror that a stolen token had ordered went on copying a project's fields.

**Cause.** A mirror's owner was compared only with the revocations.

**Fix.** Its token's id must also be of the present secret.

**Cost.** Every mirror must be ordered again after a new secret.

**Tests.** `test_the_operators_mirror_outlasts_a_deploy_but_not_the_secret` in `tests/security/test_issuers.py`.
