# A second writer, or added parts, hide a run's variables

**Status.** Fixed in format 5. See [explicit attempts](../explicit-attempts.md).

**Found by.** A review of the manual, and then shown on real processes.

**How it showed.** A post-processor added a variable as attempt 2, and all of the model's fields in those steps were hidden for good. So did parts, which must give a number, in a run that had none.

**Cause.** One field of a higher attempt took its whole step.

**Fix.** An upload hides only keys that it brings. One that would mix two numbered attempts in a step is refused.

**Tests.** `test_a_second_writer_adds_variables_and_hides_none` in `tests/cluster/simulations/test_jobs.py`, and `test_variables_that_are_added_in_parts_hide_none_of_a_run_with_no_number` in `test_parts.py`.
