# A step with a rival is moved, and served as whole

**Status.** Fixed.

**Found by.** A model testing runs at several sites.

**How it showed.** Two sites knew that they had other bytes for a step, and one went down. A mirror copied the step, and after a `release` it was served with no mark.

**Cause.** Only the two sites had the note, and neither copies nor releases looked at it.

**Fix.** An offer carries the notes, and a step is not copied unless its rival's site can be compared. A release passes the notes to the keepers. Refusing on the note alone would have refused a copy for seconds after the rival was withdrawn.

**Cost.** Such a step waits for the silent site.

**Tests.** `a_step_is_not_copied_away_from_a_rival_that_cannot_be_read` and `a_release_tells_the_keeper_of_a_rival` in `tests/simulation/copied_run_scenes.py`.
