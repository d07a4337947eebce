# `supersede` does not restart a member whose steps were withdrawn

**Status.** Fixed.
[Explicit attempts](../explicit-attempts.md) have since replaced these rules, and the tests that needed them.

**Found by.** A lead from reading the rules: `supersede` whose keys are all hidden opens no attempt.

**How it showed.** One member of an ensemble was withdrawn from its second day on, and restarted
there with `supersede`. No attempt was opened. The old job could write on, and `reinstate` brought
its later days back beside the new ones.

**Cause.** The upload counted as adding variables to steps that are there, since other members had
those steps. In a run of one member the same calls did open an attempt.

**Fix.** An upload opens an attempt if its members have begun, and have no readable field from its
first new one on, at any site. That attempt can hide nothing readable.

One withdrawn variable that comes again, while its steps keep others, still opens none. The manual
calls that adding a variable, and an attempt would hide the others.

**Cost.** Other sites give each member's last step when they compare an upload with `supersede`. A
site of the last release does not, and the upload then counts as an addition.

**Tests.** `test_a_member_that_was_withdrawn_is_restarted_while_the_others_go_on` and the test after
it in `tests/cluster/simulations/test_jobs.py`.
