# An upload that names no attempt hides other fields

**Status.** Fixed.
[Explicit attempts](../explicit-attempts.md) have since replaced these rules, and the tests that needed them.

**Found by.** A model recording clients' calls.

**How it showed.** Two jobs wrote different variables at two sites, and one job's acknowledged
fields were superseded. In another run, saving one variable of a withdrawn step superseded the
step's other fields, so that `reinstate` did nothing.

**Cause.** The upload's claim was an ordinary one. It was taken to be harmless past the run's head,
but the head left out withdrawn steps, and steps that another site saved at the same time.

**Fix.** Such a claim now hides nothing, and a step with withdrawn fields keeps its attempt. See
[201](201-unnamed-upload-ranks-as-zero.md).

**Cost.** As for 201.

**Tests.** `test_a_step_with_fields_keeps_its_attempt_though_they_are_withdrawn` and
`test_steps_that_are_saved_behind_a_cut_join_the_attempt_and_hide_nothing` in
`tests/cluster/simulations/test_jobs.py`.
