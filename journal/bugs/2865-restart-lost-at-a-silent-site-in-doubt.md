# 2865. A restart is lost at a silent site whose doubt has ended

**Status.** Open.

**Found by.** A model testing the fixes of runs in doubt.

**How it showed.** A site held a run in doubt, and was silent during its restart. Its doubt ended before it heard, and it served the old attempt as whole for good. Version 0.4 did the same. Repeating the restart is safe.

**Cause.** Facts that reach the record of a doubt after it has been joined to the run's own are never carried over. The fix of [2863](2863-restart-lost-as-a-doubt-ends.md) covers only sites that answer.

**Fix.** None has been tried. The catalog could join such facts as they come, which would also replace the fixes of 2863 and 2864.

**Cost.** None.

**Tests.** `tests/simulation/open_doubt_scenes.py` is expected to fail.
