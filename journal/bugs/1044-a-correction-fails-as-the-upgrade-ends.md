# 1044. A correction gets an internal error as an upgrade ends

**Status.** Fixed. Nothing was saved or lost.

**Found by.** The rolling upgrade's check, in two of about 30 runs.

**Cause.** A correction waited for the other sites to reach format 5, but not for its own. In the moment when that was the last one, its fields had no versions to name.

**Fix.** It gets 503 until its own site has moved too.

**Tests.** `test_a_correction_waits_for_its_own_site_when_the_others_are_upgraded` in `tests/simulations/test_racing_attempts.py`.
