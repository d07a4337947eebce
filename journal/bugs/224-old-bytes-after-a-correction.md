# 224. Old bytes are read after a correction or an attempt

**Status:** fixed.

**Found by** models that checked copies and attempts under faults.

**How it showed.** One read got the old bytes 0.14 s after a correction's receipt, from a copy that had been committed at that moment.
By reading, two attempts that save one step at one instant can both be readable for a second or two (B3).

**Cause.** A correction was sent to other sites before its receipt only if it had seen fields there. An attempt's claim is sent first only if another attempt has written elsewhere in the last ten minutes.

**Fix.** Every correction now reaches the other sites before its receipt. The first race was not reproduced on real processes.

From format 4 on, the fix of [611](611-two-sites-both-save-one-key.md) closes the second. One of the two commits is turned down, asks again, and finds the other's step.
The lower attempt then gets `Conflict`, or the higher one sends its claim first. The test that was expected to fail had left that question out, and now has it.

**Cost.** One more round trip for a correction at a run's only site.

**Tests.** `tests/simulations/test_lasting.py`.
