# 3400. The step of a writer that leaves during its commit is kept aside

**Status.** Fixed.

**Found by.** A model, in the nodes' logs after [two runs on separate machines](../time-after-one-call.md#not-done-and-not-traced).

**How it showed.** With no fault, about 20 s after the load had ended, nodes warned 24 times that they kept `unnamed` bytes aside.

**Cause.** We suspected merges and aprons, but neither is needed. The benchmark ends its writers 20 s after the load, and they were still behind then. A step has eight fields in eight lanes, with three copies each, which makes 24.
When a client left, the gateway cancelled its proposal. One that still waited behind another entry never reached the log. But its fields counted as named, as after [any proposal without an answer](3201-unneeded-copies-kept-aside.md), so the upload did not free them.
The lakes of those runs are gone, so the count and the time are the evidence that this was their cause. The simulator repeats it with one writer and a busy log.

**Fix.** A proposal goes on when its writer leaves, and the upload frees whatever it then does not name. Such a step is now usually saved, which a writer without a receipt must expect anyway.

**What is left.** Fields are still kept aside if their gateway dies, or the catalog gives no answer for 20 s.

**Test.** `what_a_writer_left_while_the_log_was_busy_is_not_kept_aside` in `tests/simulation/freeing_scenes.py`.
