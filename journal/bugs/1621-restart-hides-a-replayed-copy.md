# 1621. A replay and a restart behind a cut are told as a new step

**Status.** Fixed.

**Found by.** An independent reading of the model's change for seed 231813.

**How it showed.** Behind a cut, an attempt sent bytes that the silent site had, and then restarted that range. The site hid its copy on its return, and subscribers heard `step`, `withdrawn`, `step`. Without the cut, the copy stays and they hear one step.

**Cause.** The site took both facts at once, and so applied the restart first.

**Fix.** It takes them in the order in which they were made. That was not enough. If no site could reach the uploading one, the restart still hid the copy, and a step that was kept for a year went with its replay's short expiry.
Now the restart carries fingerprints of what its attempt has saved in the range, and a site compares its own fields with those.

**Cost.** Nine bytes in the run's record for each such field, for at most 50,000.

**Tests.** `tests/simulation/replay_scenes.py`, and the scenes of `cut_scenes.py` beside it that begin with `a_restart_spares`.
