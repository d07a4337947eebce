# After one member's restart, a variable that is added to another hides all of it

**Status.** Fixed. The fix of [203](203-supersede-hides-its-own-job.md) caused it.
[Explicit attempts](../explicit-attempts.md) have since replaced these rules, and the tests that needed them.

**Found by** a model testing the fixes of attempts, by playing the same calls on the last release.

**How it showed.** A job restarted member 1 with `supersede`. It then sent a new variable for all of
member 2's steps, also with `supersede`. Every other variable of member 2 was hidden for good. The
last release hid nothing. The promise: `supersede` that only adds variables hides nothing (B1).

**Cause.** Once a job had restarted any member, each of its files restarted the members that it had.

**Fix.** A file for a member that the job has not restarted is judged as if it were the job's first,
unless it repeats a field that another job saved. Such a repeat still joins the restart, since a
member may come out the same, and must not keep its old later steps. So does a running model's step,
and any upload while a site of the run is silent, so that a job which has moved goes on alone.

**Cost.** The first file of each further member looks up the run's readable steps, if it changes nothing.

**Tests.** `test_a_variable_that_is_added_to_one_member_after_anothers_restart_hides_nothing` in
`tests/cluster/simulations/test_restarts_without_a_number.py`. The reference model has the rule.
