# A part waits although its step is saved under another name

**Status.** Fixed.

**Found by.** The reference model, in wide seeds 1090, 1138 and 1193.

**How it showed.** An attempt has saved a step under a stream name of its own. A further part of that step, with the default name, waits for other parts. The manual says that the site answers it at once, as a replay or with `Conflict`. Likewise, `lake.step` may add a variable to such a step, where the manual gives `Conflict`. No history showed a loss or a wrong answer from it.

**Cause.** A part counted as one of a saved step only if that step had the part's stream name.

**Fix.** It also does if any of its keys can be read. `is_saved` says so for both checks. A `lake.step` that has only new keys, under another name, begins a step of its own, as a part does.

**Cost.** None.

**Tests.** `test_a_part_can_only_repeat_a_step_that_has_another_stream_name` in `tests/simulations/test_histories_with_faults.py`.
