# 2830. An extension of a step that many uploads saved stalls its site

**Status.** Fixed.

**Found by.** A model testing the fixes of takeovers and expiries.

**How it showed.** One step had been saved by 520 uploads. During `extend` of its run, the gateway stopped answering.

**Cause.** Each upload's stream shared its new expiry with every other, while the entry was applied on the event loop. So the work grew with the square of the uploads.

**Fix.** An entry lengthens all its streams first, and then shares the expiries once for each simulation. Commits, copies and reinstatements had the same loop. Each step ends with the same expiry as before, so stored entries keep their effect.

**Cost.** None.

**Tests.** `test_an_extension_costs_each_upload_of_a_step_no_more_if_there_are_many` in `tests/simulations/test_long_histories.py`.
