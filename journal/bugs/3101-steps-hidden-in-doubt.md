# 3101. Acknowledged steps are hidden while their project is in doubt

**Status.** Fixed.

**Found by.** A model that recorded clients' calls under faults.

**How it showed.** A member added three steps to an open run while a site was silent. A reader got a whole `date=all` with 3 of 6 steps, a subscriber heard later steps first, and a mirror's `caught_up` passed steps that it lacked.

**Cause.** The steps were saved under a stand-in for the member's projects, which those callers could not see.

**Fix.** [No step is saved without its project](../no-project-in-doubt.md).

**Cost.** An upload that names no project can be refused while a site is silent.

**Tests.** `tests/simulation/project_scenes.py` and `tests/simulation/doubt_scenes.py`.
