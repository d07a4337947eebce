# A snapshot loses fields that a new attempt took unchanged

**Status.** Fixed.
[Explicit attempts](../explicit-attempts.md) have since replaced these rules, and the tests that needed them.

**Found by** random histories, once the allowances that had hidden it were taken out of [the reference model](../../checks/histories/README.md).

**How it showed.** A new attempt sent fields again unchanged, with a later expiry. An older snapshot lost them at their first expiry, though they were still readable.

**Cause.** The attempt saves such fields anew, and hides the old step. The snapshot reads the old step, which nothing lengthened.

**Fix.** From format 4 on, the commit names the new step as the old one's heir (`heirs.py`). When the old step is due, it takes its heirs' expiry, so a later `extend`, copy or restart counts too. A step that was withdrawn with `free` does not.

**Cost.** A hidden step with any unchanged field keeps its bytes as long as the new step, and counts towards a quota. Restarts from before format 4 have no heirs.

**Tests.** `test_a_snapshot_lasts_as_long_as_its_fields` in `tests/simulations/test_model_histories.py`.
