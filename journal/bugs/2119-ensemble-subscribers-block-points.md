# 2119. Ensemble subscribers block points

**Status.** Fixed.

**Found by.** A model stressing the lake.

**How it showed.** A step has 50 members, 137 levels and six parameters. Twelve subscribers with different levels stop the gateway for about 2.5 s each, so points of another run stall for 30 s in all. With equal levels it stops once.

**Cause.** Each new set of variables was named on the event loop, and `_parts_by` built a set of each field's keys several times over for it.

**First fix.** Grouping took a quarter of the time, and a set of 2,000 variables or more was named on a thread. Points then stalled for 2 s in all, but once for 10 s, which failed the test.
The thread still spent 20 s of Python on the twelve sets, and shared the GIL with the loop. Only five such sets are remembered, so one that was forgotten between a subscriber's looks was named again on the loop.

**Fix.** Keys are worked on by column (`gateway/subscriptions/key_table.py`), and subscribers share the variables' hashes and timings. The thread is deleted.
The twelve now cost the gateway 1.8 s where they cost about 30, and the longest stall is 0.3 s, by its time on the processor. Each figure is one run. The old and the new functions gave the same keys for 60,000 drawn sets.

**Cost.** The first subscriber of a step still hashes each of its variables in Python. A set that is no full product of its keys is still parted key by key.

**Tests.** `test_an_ensemble_s_subscribers_hold_up_no_point` in `tests/cluster/failures/test_nobody_is_held_up.py` allows stalls of 8 s in all, as before.
Its demand that 40% of the work be off the loop went with the thread. In its place, `test_another_part_of_an_ensemble_s_step_is_named_without_python_for_each_field` counts the Python calls.
