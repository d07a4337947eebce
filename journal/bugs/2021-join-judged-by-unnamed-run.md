# 2021. Join judged by unnamed run

**Status.** Fixed.

**Found by.** A model testing the clients.

**How it showed.** A join that lists its runs, as in the manual's example or through EDR's `join`, is whole until another combination of the same values is saved with a longer span. Then `date=all`, EDR and the view are refused for dates that only that unnamed run has.

**Cause.** `gateway/reading/planning/selection.py`, `Selection` filters `asked` by `is_named`, but not `in_runs`, from which the span comes.

**Fix.** A join's spans and siblings come only from the runs that it names.

**Cost.** None.

**Tests.** `test_a_join_is_judged_only_by_the_runs_that_it_names` in `tests/query/test_what_is_named_is_due.py`.
