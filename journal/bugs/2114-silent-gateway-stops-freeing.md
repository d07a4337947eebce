# 2114. Silent gateway stops freeing

**Status.** Open.

**Found by.** A model reproducing earlier suspicions.

**How it showed.** An idle gateway is paused. A run that is saved afterwards still takes all its space 45 s after its expiry. This caution is deliberate, but the manual does not state it.

**Cause.** By reading: `RunningRequests.have_passed` in `gateway/upkeep/readers.py` keeps a silent sibling's last horizon for `request_deadline`.

**Fix.** None has been tried.

**Tests.** `test_a_silent_gateway_holds_no_later_run` in `tests/cluster/failures/test_what_freeing_waits_for.py` is expected to fail.
