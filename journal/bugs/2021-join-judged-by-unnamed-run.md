# 2021. Join judged by unnamed run

**Status.** Open.

**Found by.** A model testing the clients.

**How it showed.** A join that lists its runs, as in the manual's example or through EDR's `join`, is whole until another combination of the same values is saved with a longer span. Then `date=all`, EDR and the view are refused for dates that only that unnamed run has.

**Cause.** By reading: `gateway/reading/planning/selection.py`, `Selection` filters `asked` by `is_named`, but not `in_runs`, from which the span comes.

**Fix.** None has been tried.

**Tests.** `test_a_join_is_judged_only_by_the_runs_that_it_names` in `tests/query/test_what_is_named_is_due.py` is expected to fail.
