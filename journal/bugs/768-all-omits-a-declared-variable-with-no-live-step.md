# `param=all` omits a declared variable once it has no readable step

**Status.** Fixed.

**Found by** a model testing the storage core.

**How it showed.** Two variables were declared daily. One was withdrawn from day 2 on, or was no longer sent. `param=all` for day 3 was refused, as it should be. Once days 0 and 1 had expired, the same request gave the other variable alone, unmarked, and `keys` called the run whole.
A record of reads under faults showed it first, for a run that had declared nothing.
The promise: a declared schedule counts on any dates that you give, and a variable that stops early is missing for the rest of the run (Q13, Q16, B5).

**Cause.** By reading, `Families.idle` in `query/completeness/members.py` lets `all` mean what is stored, and such a row is judged only for its holes. `holes` finds none in a series that has no live step, and its declaration is not looked at.

**Fix.** A variable with no live step is due between its run's first and last live step. If it declared nothing, that holds only after its last expired step, and ends when a restart takes it. See [What is due in any order](../due-in-any-order.md).

**Cost.** `param=all` is refused for a run whose declared variable was withdrawn or has stopped, until its dates are declared `irregular`.

**Tests.** `tests/cluster/reading/test_variables_that_have_gone.py`.
