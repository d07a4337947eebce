# 2506. Bytes that are saved again behind a cut are never announced

**Status.** Fixed.

**Found by.** Random histories that were drawn with more cuts: 3 of 470.

**How it showed.** A step expired at Orca. Lynx was then cut off, and saved the same bytes. A subscriber that had been told of the expiry never heard that the step could be read again.

**Cause.** The fix of [2000](2000-equal-bytes-told-twice.md) took any equal bytes from behind a cut for the expired version.

**Fix.** They are one version only if both lived at the same time. A stream notes when its steps expired.

**Cost.** Up to 16 KiB of catalog for each stream. The two sites' clocks decide, so a save within their difference of the expiry may be judged either way.

**Tests.** `bytes_that_are_saved_behind_a_cut_after_their_expiry_are_told_again` in `tests/simulation/event_scenes.py`.
