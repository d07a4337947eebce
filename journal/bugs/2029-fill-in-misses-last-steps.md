# 2029. Fill in misses last steps

**Status.** Open.

**Found by.** A model reproducing earlier suspicions.

**How it showed.** Lynx acknowledges two days of a second run **before** it is cut off. A request without `expver` is called whole with Orca's run alone, and is refused as ambiguous with Lynx up. The cut must come within about two seconds of the receipt. The answer names Lynx in `unheard`.

**Cause.** By reading: `Summaries.can_fill_in` in `gateway/other_sites/summaries.py` trusts a summary that is fetched only every two seconds, and no receipt waits for it.

**Fix.** None has been tried.

**Tests.** `test_steps_from_just_before_a_cut_are_not_passed_over` in `tests/cluster/failures/test_what_a_silent_site_may_have.py` is expected to fail.
