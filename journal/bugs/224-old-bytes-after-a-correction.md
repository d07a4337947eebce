# 224. Old bytes are read after a correction or an attempt

**Status:** partly fixed.

**Found by** models that checked copies and attempts under faults.

**How it showed.** One read got the old bytes 0.14 s after a correction's receipt, from a copy that had been committed at that moment.
By reading, two attempts that save one step at one instant can both be readable for a second or two (B3).

**Cause.** A correction was sent to other sites before its receipt only if it had seen fields there. An attempt's claim is sent first only if another attempt has written elsewhere in the last ten minutes.

**Fix.** Every correction now reaches the other sites before its receipt. The first race was not reproduced on real processes.

The second stays open for jobs that write less often than that. Sending every claim first would cost two round trips for each step of any run that has ever moved.

**Cost.** One more round trip for a correction at a run's only site.

**Tests.** `tests/simulations/test_lasting.py`, which also shows the open case.
