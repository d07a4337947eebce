# 2898. `lake.step` adds to a step that is saved under another stream name

**Status.** Open. Nothing is lost, and the release of format 5 does the same.

**Found by.** The reference model, in wide seeds 7063, 7074 and 7205.

**How it showed.** A step is saved with `stream=`. `lake.step`, with no name and no `part`, then brings another variable for it at the same site. It is saved, though [the manual](../../docs/ingest.md) says `Conflict`.

**Cause.** By reading: the lake looks for the saved step only under the upload's own name.

**Fix.** None has been tried in the lake. The manual and the model were changed to allow it, and an independent reader took that back, since a weaker promise is no fix.

**Cost.** None.

**Tests.** `test_a_whole_step_is_refused_beside_one_that_has_another_stream_name` in `tests/simulations/test_histories_with_faults.py` is expected to fail.
