# A receipt names an earlier attempt than the run has

**Status.** Fixed in format 5, by [explicit attempts](../explicit-attempts.md). A receipt gives the number that the upload gave, or 0. See `test_no_number_below_the_runs_highest_replaces_what_was_saved_with_none` in `tests/cluster/simulations/test_jobs.py`.
The rest of this page describes format 4.

**Found by** random histories, compared with [the reference model](../../checks/histories/README.md): seed 31497.

**How it showed.** One member had day 1 in attempt 1 at Lynx, and another day 4 in attempt 1 at Orca. The second's day 1 then went to Lynx with no number, and its receipt said attempt 0. No field was hidden.

**Cause.** Not traced. Lynx may not have heard of the second member's attempt yet, since a claim that hides nothing is spread in the background.

**Fix.** None yet.

**Cost.** None.

**Tests.** `tests/simulations/test_open_histories.py`, as an expected failure.
