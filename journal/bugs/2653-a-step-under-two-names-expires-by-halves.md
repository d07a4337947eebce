# 2653. A step under two names expires by halves

**Status.** Fixed.

**Found by.** The reference model, in wide seed 138. A model testing the core showed it on real processes, and one testing the operator's tools showed it after a rescue.

**How it showed.** One step's variables were saved at one site under two names. The shorter-lived part expired alone, and `param=all` called the rest whole.

**Cause.** An expiry was shared only among the streams of one name. After a rescue, a run goes on under a second name by itself.

**Fix.** From format 6 on, an ensemble member's step shares its expiry under all names. Listing the expired part instead, as between sites, would have cost every request of a rolling archive, and kept nothing. The first fix went from name to name by recursion. A tester found that 100 names took 2.3 s an upload, and that 520 stopped the gateway. It now finds the latest expiries first, and lengthens once. It also joined a member's steps on different grids, which the promise check showed to be wrong: they are asked for apart, and have lifetimes of their own.

**Cost.** Variables of one run that have a name of their own for the sake of a short expiry now last as long as their step.

**Tests.** `tests/simulations/test_step_expiry.py`, `test_a_members_step_has_one_expiry_under_two_names` in `tests/cluster/simulations/test_what_a_takeover_keeps.py`, and `test_a_step_that_was_corrected_since_the_rescue_has_one_expiry` in `tests/cluster/failures/test_writing_after_a_rescue.py`.
