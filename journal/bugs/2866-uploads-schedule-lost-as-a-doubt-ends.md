# 2866. An upload's schedule is lost as the doubt about its run ends

**Status.** Open.

**Found by.** A model testing the fixes of runs in doubt.

**How it showed.** In 6 of 192 races, the `schedule` that came with an upload had no effect.

**Cause.** It seems to be that of [2864](2864-declaration-lost-as-a-doubt-ends.md), whose fix covers only `declare`.

**Fix.** None has been tried. See [2865](2865-restart-lost-at-a-silent-site-in-doubt.md).

**Cost.** None.

**Tests.** None yet.
