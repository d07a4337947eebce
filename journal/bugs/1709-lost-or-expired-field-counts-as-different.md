# 1709. A lost or expired field counts as different

**Status.** Open for part of an expired upload, and otherwise fixed.

**Found by.** A model reproducing a known issue on real processes.

**How it showed.** Attempt 2 sent the very bytes of a cut-off site's field, which was lost or had expired. After the heal the sound step was `mixed`.

**Cause.** A field with no digest was taken for a different one.

**Fix.** It is compared by its step's checksum, and a stream keeps those of its last 1,024 expired steps. A digest for each expired field would not fit in the catalog.
So if the other site has only some of the fields that the checksum covers, the step stays `mixed`.

**Cost.** Up to 4 KiB of catalog for each stream.

**Tests.** `a_lost_field_is_compared_by_its_checksum` and the two scenes before it in `tests/simulation/cut_scenes.py`. `open_cut_scenes.py` beside it shows what is open.
