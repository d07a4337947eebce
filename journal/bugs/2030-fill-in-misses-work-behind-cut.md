# 2030. Fill in misses work behind cut

**Status.** Fixed.

**Found by.** A model reproducing earlier suspicions.

**How it showed.** Lynx saves a restart and a second run **after** it is cut off. Two answers at Orca are called whole. With Lynx up, one has another value and one is refused. The manual allows it, and the brief does not.

**Cause.** `Judge.rule` in `gateway/coordinator/judging.py` fills in keys by what the silent site was last known to hold.

**Fix.** No whole answer has a key filled in without a site. See [the decision](../which-sites-a-request-waits-for.md#left-out-keys-need-every-site).

The error first gave one list of keys, which is no request if two parameters differ in them. Now it gives a list for each.

**Cost.** A request that leaves out a key needs every site.

**Tests.** `a_run_saved_around_a_cut_is_not_passed_over`, `a_restart_behind_a_cut_is_not_passed_over_by_filling_in` and `the_keys_that_a_refusal_names_make_its_request_whole` in `tests/simulation/site_scenes.py`.
