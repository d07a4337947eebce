# A part waits although its step is saved under another name

**Status.** Open.

**Found by.** The reference model, in wide seeds 1090, 1138 and 1193.

**How it showed.** An attempt has saved a step under a stream name of its own. A further part of that step, with the default name, waits for other parts. The manual says that the site answers it at once, as a replay or with `Conflict`. Likewise, `lake.step` may add a variable to such a step, where the manual gives `Conflict`. No history showed a loss or a wrong answer from it.

**Cause.** Not traced in the source. The lake seems to apply both rules within one stream name.

**Fix.** None yet.

**Cost.** None.

**Tests.** `test_a_part_can_only_repeat_a_step_that_has_another_stream_name` in `tests/simulations/test_histories_with_faults.py` is expected to fail.
