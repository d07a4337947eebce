# A mirror does not copy again a step that a restart hid only at its own site

**Status.** Fixed.

**Found by.** The reference model, with seed 130186.

**How it showed.** Orca was cut off. A restart hid the mirror's copy of a step, while a higher attempt replayed that step at Orca. Once the link was back, only Orca had the step, and the mirror showed no trouble.

**Cause.** A feed asked only for steps that were new at its source. I had assumed that whatever hides a copy hides its original too.

**Fix.** A feed also asks for each run's steps from the first that its own site has hidden since the last pass. If its own catalog has lost that history, it compares everything.

**Test.** The scene `it_copies_again_what_a_restart_hid_only_at_the_target`, in tests/simulation/mirror_scenes.py.
