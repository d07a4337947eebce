# An upload with no number raises the attempt of a silent site's step

**Status.** Fixed in format 5, by [explicit attempts](../explicit-attempts.md). An upload with no number gives no step to any attempt. See `test_no_number_below_the_runs_highest_replaces_what_was_saved_with_none` in `tests/cluster/simulations/test_jobs.py`.
The rest of this page describes format 4.

**Found by** random histories, once the allowances that had hidden it were taken out of [the reference model](../../checks/histories/README.md).

**How it showed.** While the only site that had a step was cut off, the step was sent again elsewhere with no number. Its receipt named the run's higher attempt, though a step that has fields is to keep its own. It was shown in the simulator only.

**Cause.** Steps of attempt 0 leave no trace in the run's record. So a site cannot tell a step that
only a silent site has from one that nobody has, and gave both to the job's attempt.

**Fix.** While a site of the run is silent, a step from before the job's attempt began is refused.
A later step still joins that attempt, with any fields that the silent site has, and hides none.
Refusing those too would stop every restarted job while another site of its run is down. Leaving
them in attempt 0 would let the job's next named upload hide them. The manual now states this. The
reference model does not allow it, so it is a history in `tests/simulations/test_open_histories.py`.

**Cost.** Such an earlier step waits for the site, or names its attempt.

**Tests.** `test_what_only_a_silent_site_could_tell_is_refused` in
`tests/cluster/simulations/test_restarts_without_a_number.py`.
