# A waiting part that conflicts with another site cannot be mended

**Status.** Fixed. The fix of [729](729-one-conflict-drops-other-steps-parts.md) caused it, and was never released.

**Found by.** A model testing the fix of [697](697-part-with-other-bytes-is-acknowledged.md) across two sites.

**How it showed.** Part 0 had other bytes for a field that another site held, and got `pending`. The writer of part 1 got `Conflict`. Part 0 was sent again with the right bytes, and got `Conflict` too, as "already saved, with different bytes". The step could not be saved in that attempt until it was given up. The last release saved it.

**Cause.** Only the writer that gets a step's `Conflict` loses its part, so the part at fault stayed.

**Fix.** A waiting part makes way for other bytes of the same number and attempt if it would be refused by itself, and they would not.

**Cost.** Up to two dry runs, only where a part is sent again with other bytes. Other sites are still compared only once the step is whole, so its last writer gets the first `Conflict`, as in the last release.

**Tests.** `tests/cluster/writing/test_waiting_parts.py`.
