# 1042. A field that was saved in doubt is hidden though it was only repeated

**Status.** Fixed.

**Found by.** Reading the fix of [990](990-repeat-hides-once-its-copy-has-gone.md). It was then reproduced in the simulator.

**How it showed.** Orca saved a step while the run's project was in doubt. A higher attempt repeated one of its fields at Lynx, and that copy expired. When the doubt ended, Orca hid its field, and the lake had neither.

**Cause.** The attempt's claims arrived while the doubt lasted, so they reached no field and nothing was compared. They took effect later, in a rule of the catalog, which cannot read bytes.

**Fix.** Fields in doubt are compared when the claims arrive, and the catalog remembers which must stay.

That fix has since been replaced. [An upload hides only what it has compared](../no-guesses-behind-a-cut.md).

**Tests.** `tests/simulation/cut_scenes.py`.
