# A mirror of an open run stops when its owner loses an unrelated project

**Status.** Fixed.

**Found by.** A model testing the fixes to rights.

**How it showed.** A finished project left a writer's grant. Her mirror of an open run stopped, the next step expired uncopied, and she no longer saw the mirror.

**Cause.** The mirror needed every project that its owner had when she ordered it.

**Fix.** The mirror runs with the projects that are left, and its `trouble` says so.

**Cost.** That `trouble` stays until the mirror is replaced. A mirror that was ordered with an issued token still stops when that token ends.

**Tests.** `test_a_mirror_goes_on_without_a_project_that_its_owner_has_lost` in `tests/security/test_exact_rights.py`.
