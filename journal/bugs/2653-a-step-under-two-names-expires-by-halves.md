# 2653. A step under two names expires by halves

**Status.** Fixed.

**Found by.** The reference model, in wide seed 138. A model testing the core showed it on real processes, and one testing the operator's tools showed it after a rescue.

**How it showed.** One step's variables were saved at one site under two names. The shorter-lived part expired alone, and `param=all` called the rest whole.

**Cause.** An expiry was shared only among the streams of one name. After a rescue, a run goes on under a second name by itself.

**Fix.** From format 6 on, a name shares its steps' expiries with those under which it went on after a rescue.

Sharing a member's expiry under all its names was tried three times, and taken back. By recursion, 100 names took 2.3 s an upload, and 520 stopped the gateway. Without it, the promise check failed, since it gives a run's two grids their own lifetimes. Kept to one grid, it still gave 28 days to a variable that a tester had saved for 3 s under a name of its own. Writers rely on that, and a shared expiry would fill their quotas. So names that writers chose keep their own lifetimes, and the judge lists the expired part, as between sites. At first that refused `all` for good in a rolling run whose constants had their own name, so a site's constants no longer count as the rest of a step.

**Cost.** `param=all` is incomplete for a step of which one name's part has expired. Give `source`, list the parameters, or pass `partial=True`.

**Tests.** `test_a_step_that_was_corrected_since_the_rescue_has_one_expiry` in `tests/cluster/failures/test_writing_after_a_rescue.py`, `test_a_step_under_two_names_is_not_called_whole_once_a_part_has_expired` in `tests/cluster/simulations/test_what_a_takeover_keeps.py`, and `test_the_half_of_a_step_that_has_expired_elsewhere_is_missing` in `tests/query/test_one_judge.py`.
