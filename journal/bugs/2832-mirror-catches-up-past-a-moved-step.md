# 2832. A mirror says that it has caught up, and lacks a step that moved

**Status.** Fixed.

**Found by.** A model checking a record of clients' requests against the promises.

**How it showed.** A step was copied from one source to another and released, while the mirror heard first only the second source and then only the first. `caught_up` passed the step's acknowledgement, and the target lacked the step.

**Cause.** `caught_up` was the earliest of the times at which each source was last asked. Neither source had the step when it was asked.

**Fix.** A source says whether it has released anything since the mirror last asked, or has had a step that came and expired meanwhile. `caught_up` then waits until every other source has been asked again. The first fix left out the expiry. Counting every expiry would hold `caught_up` back at a rolling archive, and asking all sources twice would still miss a step that moves twice.

**Cost.** `caught_up` first appears, and moves after any release at a source, about half a second later. A source that releases more often than another can be asked holds it back meanwhile.

**Tests.** `a_step_that_moves_between_sources_is_copied_before_the_mirror_has_caught_up` in `tests/simulation/mirror_scenes.py`.
