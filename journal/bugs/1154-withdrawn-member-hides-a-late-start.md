# 1154. One member's withdrawn steps hide another's late start

**Status.** Fixed.

**Found by.** Random histories of 20 calls, seed 84338.

**How it showed.** Two members were declared from day 3, and began on day 4. Member 2 also had days 1 and 2, which were withdrawn. `all` listed day 3 only for member 2.

**Cause.** Members share a schedule. It began before member 1's first step, and member 1 had no step gone, so its start was taken to have expired and been forgotten.

**Fix.** What has gone is now looked up among the same members and levels that share the schedule.

**Tests.** `test_a_member_is_due_from_its_declared_start_though_anothers_first_steps_are_withdrawn` in `tests/simulations/test_model_histories.py`.
