# 2865. A restart is lost at a silent site whose doubt has ended

**Status.** Fixed.

**Found by.** A model testing the fixes of runs in doubt.

**How it showed.** A site held a run in doubt, and was silent during its restart. Its doubt ended before it heard, and it served the old attempt as whole for good. Version 0.4 did the same. Repeating the restart is safe.

**Cause.** Facts that reach the record of a doubt after it has been joined to the run's own are never carried over. The fix of [2863](2863-restart-lost-as-a-doubt-ends.md) covers only sites that answer.

**Fix.** [No step is saved without its project](../no-project-in-doubt.md) any more, and a run that is stored in doubt takes no restart.

**Cost.** None.

**Tests.** `tests/simulation/project_scenes.py` and `tests/simulation/doubt_scenes.py`.
