# `caught_up` passes a silent site

**Status.** Fixed.

**Found by.** A model that wrote a script for each known bug and each weakened check.

**How it showed.** A cut-off site acknowledged its first steps of a mirrored run. `caught_up` was 10 s past that, with nothing copied and no `trouble`.

**Cause.** A feed moved on without asking a site that was not known to hold the run.

**Fix.** It asks every source, and moves only on an answer. The guess is deleted.

**Cost.** Any silent source now adds to the lag. Each mirror asks each source twice a second.

**Tests.** `caught_up_waits_for_a_run_that_begins_during_a` in `tests/simulation/copied_run_scenes.py`.
