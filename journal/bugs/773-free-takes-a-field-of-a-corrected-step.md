# `free` deletes a field early although its step has a corrected field left

**Status.** Fixed.

**Found by** a model testing the storage core.

**How it showed.** Two fields were saved for 90 days, and one was corrected with `replace`. The other was withdrawn with `free`. After `keep_aside`, `reinstate` brought back nothing, and raised no error. Without the correction, the field came back.
The promise: with `free`, only a step that has no field left expires early, and `reinstate` brings back the rest (M9, M10).

**Cause.** The correction is a step of its own in a side stream, so the first one counted as having no field left.

**Fix.** From format 4 on, a step with a withdrawn field keeps its expiry while any stream of its run has a readable field of that member and time. The reference model had left this open, and now demands it.

**Cost.** Such a field stays on disk until its step expires.

**Tests.** `tests/cluster/simulations/test_freeing_part_of_a_step.py`.
