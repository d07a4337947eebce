# 2034. Mask newer than snapshot

**Status.** Fixed.

**Found by.** A model testing the clients.

**How it showed.** A statistic's mask is read later than its fields, and not at the answer's snapshot. If the mask is corrected in between, the answer uses the new mask but carries the older snapshot, so `as_of` silently gives another number (15 of 30 requests that ran beside a correction, at 60 ms).

**Cause.** `gateway/coordinator/reduced_answer.py`, `_read_mask` passes `as_of` only if the caller gave one, and keeps the mask's marks only for sites that the answer did not ask.

**Fix.** The mask is read as of the answer's snapshot, and again if a site's result is replaced.

**Cost.** If the answer did not hear every site, the mask may be read twice: first to find the other sites' marks, and what is known of the silent ones.

**Tests.** `a_mask_is_of_its_answers_snapshot` in `tests/simulation/one_call_scenes.py`.
