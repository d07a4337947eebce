# A run's own schedule is refused for a new variable

**Status.** Fixed.

**Found by.** A model testing the fixes to rights.

**How it showed.** A second writer added a variable with the run's schedule, and got `Forbidden` once the run had been copied to another site.

**Cause.** A variable for which nothing was declared counted as a change, which only the owner may make.

**Fix.** For such a variable, any schedule that the run has recorded counts as a repeat.

**Cost.** Any writer could give one of the run's schedules to a variable that its owner left without one, until [2351](2351-another-writer-declares-the-owners-variable.md).

**Tests.** `test_another_writer_gives_a_new_variable_the_runs_own_schedule` in `tests/security/test_exact_rights.py`.
