# 1705. A restart by name hides another site's member

**Status.** Fixed.

**Found by.** A model testing several sites.

**How it showed.** Two members ran at two sites, each under its own `stream`. One restarted its name. The other was hidden, and the receipt did not list it.

**Cause.** The claim covered the whole run, and only sites with that name were asked what it would hide.

**Fix.** A writer's own name stands for the members that are saved under it, and every site is asked. If any site is silent, the run must be selected by its keys.
The first fix waited only for known writers, and counted only readable fields. A tester then lost a name that had begun behind a cut, and one that was withdrawn.

**Cost.** Such a restart waits for every site.

**Tests.** The first four scenes of `tests/simulation/restart_scenes.py`.
