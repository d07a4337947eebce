# 2029. Fill in misses last steps

**Status.** Fixed.

**Found by.** A model reproducing earlier suspicions.

**How it showed.** Lynx acknowledges two days of a second run **before** it is cut off. A request without `expver` is called whole with Orca's run alone, and is refused as ambiguous with Lynx up. The cut must come within about two seconds of the receipt. The answer names Lynx in `unheard`.

**Cause.** `Summaries.can_fill_in` in `gateway/other_sites/summaries.py` trusts a summary that is fetched only every two seconds, and no receipt waits for it.

**Fix.** No whole answer has a key filled in without a site. See [the decision](../which-sites-a-request-waits-for.md#left-out-keys-need-every-site).

**Cost.** A request that leaves out a key needs every site.

**Tests.** `a_run_saved_around_a_cut_is_not_passed_over` in `tests/simulation/site_scenes.py`.
