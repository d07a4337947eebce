# 2119. Ensemble subscribers block points

**Status.** Fixed.

**Found by.** A model stressing the lake.

**How it showed.** A step has 50 members, 137 levels and six parameters. Twelve subscribers with different levels stop the gateway for about 2.5 s each, so points of another run stall for 30 s in all. With equal levels it stops once.

**Cause.** Each new set of variables was named on the event loop, and `_parts_by` built a set of each field's keys several times over for it.

**Fix.** Grouping takes a quarter of the time. That alone left stalls of 9 s in all, so a set of 2,000 variables or more is also named on a thread, before the look that needs it (`gateway/following/preparing.py`).
Points then stalled for 2 s in all, where it was 30 s. Matching a selector, and naming a part of such a step that was changed by itself, still run on the loop.

**Cost.** Large sets are named one at a time.

**Tests.** `test_an_ensemble_s_subscribers_hold_up_no_point` in `tests/cluster/failures/test_nobody_is_held_up.py`. It allows stalls of 8 s in all, by the gateway's time on the processor. They took 1.8 s, and 26.6 s before the fix.
