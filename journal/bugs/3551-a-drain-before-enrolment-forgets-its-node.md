# 3551. A drain that comes before its disks' enrolment forgets their node

**Status.** Fixed.

**Found by.** Playing the simulator's scenes with other dice. `new_disks_are_drained_with_a_node_that_has_changed_its_names` failed for 2 of 12.

**How it showed.** A new node was drained in the half second before the catalog had enrolled its disks. It was then renamed with all its disks, and got another disk. That disk was not drained.

**Cause.** The catalog notes with each enrolled disk that its whole node was drained, and there was none to note it with. Our first guess was that the new disk had answered before the others. A fix for that changed nothing.

**Fix.** The order waits up to 5 s for the enrolment of the disks that are up.

**Cost.** None for disks that the catalog knows.

**Tests.** That scene's variant "renamed, and drained before it was enrolled" in `tests/simulation/drain_scenes.py`.
