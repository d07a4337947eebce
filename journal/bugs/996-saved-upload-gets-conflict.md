# An upload is saved, and then gets `Conflict`

**Status.** Fixed.

**Found by.** [A record of racing calls](../breaking-the-explicit-rules.md), twice. The second and third causes were found by reading.

**How it showed.** A rerun with one unchanged field was saved and read. Another call replaced that field, and the rerun's writer then got `Conflict`. After a withdrawal, the field was instead saved again by itself.

**Cause.** The upload was judged again after its commit, in three ways.

1. The fix of [844](844-replay-races-a-release.md) looked for the repeated fields only after telling the other sites, and started over if any had gone.
2. A retry after a lost reply knew the fields that the first try had saved, but not those that it had repeated.
3. A part's writer went on judging after another writer had committed the step, and met a higher attempt's part.

**Fix.** The catalog checks the repeated fields as it applies the commit, and [notes them](../repeated-fields.md) with the upload's key. An upload that was saved while it was being refused is judged as a retry.

**Tests.** The last three races in `tests/simulations/races.py`.
