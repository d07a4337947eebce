# 2866. An upload's schedule is lost as the doubt about its run ends

**Status.** Fixed.

**Found by.** A model testing the fixes of runs in doubt.

**How it showed.** In 6 of 192 races, the `schedule` that came with an upload had no effect.

**Cause.** It seems to be that of [2864](2864-declaration-lost-as-a-doubt-ends.md), whose fix covers only `declare`.

**Fix.** [No step is saved without its project](../no-project-in-doubt.md) any more, so no schedule enters the record of a doubt.

**Cost.** None.

**Tests.** `tests/simulation/project_scenes.py` and `tests/simulation/doubt_scenes.py`.
