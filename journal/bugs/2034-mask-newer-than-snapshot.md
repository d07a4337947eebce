# 2034. Mask newer than snapshot

**Status.** Open.

**Found by.** A model testing the clients.

**How it showed.** A statistic's mask is read later than its fields, and not at the answer's snapshot. If the mask is corrected in between, the answer uses the new mask but carries the older snapshot, so `as_of` silently gives another number (15 of 30 requests that ran beside a correction, at 60 ms).

**Cause.** By reading: `gateway/coordinator/reduced_answer.py`, `_read_mask` passes `as_of` only if the caller gave one, and keeps the mask's marks only for sites that the answer did not ask.

**Fix.** None has been tried.

**Tests.** `test_a_mask_is_of_the_answer_s_snapshot` in `tests/cluster/failures/test_one_snapshot_a_call.py` is expected to fail.
