# `free` deletes a field early although its step has a corrected field left

**Status.** Open.

**Found by** a model testing the storage core.

**How it showed.** Two fields were saved for 90 days, and one was corrected with `replace`. The other was withdrawn with `free`. After `keep_aside`, `reinstate` brought back nothing, and raised no error. Without the correction, the field came back.
The promise: with `free`, only a step that has no field left expires early, and `reinstate` brings back the rest (M9, M10).

**Cause.** Not traced. The correction is a step of its own in a side stream, so the first one seems to count as having no field left.

**Fix.** None yet. Look at all the site's streams of that run and time, or say in the manual that each upload's part of a step is freed by itself.

**Tests.** `tests/cluster/simulations/test_freeing_part_of_a_step.py`.
