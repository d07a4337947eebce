# 1621. A replay and a restart behind a cut are told as a new step

**Status.** Fixed.

**Found by.** An independent reading of the model's change for seed 231813.

**How it showed.** Behind a cut, an attempt sent bytes that the silent site had, and then restarted that range. The site hid its copy on its return, and subscribers heard `step`, `withdrawn`, `step`. Without the cut, the copy stays and they hear one step.

**Cause.** The site took both facts at once, and so applied the restart first.

**Fix.** It takes them in the order in which they were made. If no site can reach the uploading one to compare the bytes, the restart still hides the copy.

**Tests.** `tests/simulation/replay_scenes.py`.
