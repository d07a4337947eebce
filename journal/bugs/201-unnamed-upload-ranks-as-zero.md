# An upload that names no attempt ranks lower than its receipt says

**Status.** Fixed.
[Explicit attempts](../explicit-attempts.md) have since replaced these rules, and the tests that needed them.

**Found by.** Models testing simulations, and recording clients' calls.

**How it showed.** The receipt said attempt 2. If the step was not the run's newest, or any site was
silent, it counted as attempt 0. Attempt 1 could then overwrite it, and a further variable of
attempt 2 hid it for good.

**Cause.** Every claim hid what lower attempts had in its steps. An unnamed upload must hide
nothing, so it claimed only steps past the run's head, and none while a site was silent. The receipt
gave the run's highest attempt regardless.

**Fix.** From format 4 on such an upload makes a continuing claim, which hides nothing at any site.
It claims every step that has no field of that member at the sites that answer. Other steps keep
their attempt, and the receipt gives the highest number that the steps really have. Refusing the
upload while a site is silent was considered, but it would stop a run for a site that has none of
it.

**Cost.** A site's answer to a survey now lists its steps within the upload's span. Until both sites
read format 4, an upload that needs a claim is refused while a site that wrote the run is silent. If
a silent site had the step from a lower attempt, those fields stay, and other bytes for one key show
as rivals.

**Tests.** `test_a_step_behind_the_runs_last_joins_the_attempt_that_its_receipt_names` and
`test_steps_that_are_saved_behind_a_cut_join_the_attempt_and_hide_nothing` in
`tests/cluster/simulations/test_jobs.py`.
