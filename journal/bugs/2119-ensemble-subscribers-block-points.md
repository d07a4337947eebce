# 2119. Ensemble subscribers block points

**Status.** Open.

**Found by.** A model stressing the lake.

**How it showed.** A step has 50 members, 137 levels and six parameters. Twelve subscribers with different levels stop the gateway for about 2.5 s each, so points of another run stall for 30 s in all. With equal levels it stops once.

**Cause.** By reading: `add_log`, `_name_fields` and `_key_of` (`gateway/following/sources.py`) name each new set of variables on the event loop. `_parts_by` (`gateway/following/naming.py`) builds a set of each field's keys several times over for it.

**Fix.** None has been tried.

**Tests.** `test_an_ensemble_s_subscribers_hold_up_no_point` in `tests/cluster/failures/test_nobody_is_held_up.py` is expected to fail.
