# 2740. A late takeover hides what a higher attempt has sent again

**Status.** Fixed.

**Found by.** Reading the fix of 2657, and then a scene in the simulator.

**How it showed.** Attempt 3 took a step over at Orca, and the link was cut before Kestrel heard. Attempt 4 sent Kestrel's bytes again, and was acknowledged. When the link returned, its field was hidden and attempt 3's was served.

**Cause.** A replay is accepted behind a cut, and the order named the field's version, which a replay keeps.

**Fix.** The order carries its attempt, and a correction's carries a rank just above that of its keys. A site that is told of it spares the fields that by then belong to so high an attempt. The two sites' fields are then rivals, as for any two uploads that did not see each other.
The first fix spared only what was repeated at a site that the takeover had compared. A tester showed the same loss for a copy at a third site, and for a correction. Refusing replays behind a cut would have stopped every job that resends after a failure.

**Cost.** None.

**Tests.** `tests/simulation/late_takeover_scenes.py`.
