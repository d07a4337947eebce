# 1708. Steps of two attempts are called whole

**Status.** Fixed.

**Found by.** A model reproducing a known issue on real processes.

**How it showed.** Behind a cut, attempt 2 sent one field of a step. The step was served as whole if the field was a new variable, or if the unnumbered rest lay at the uploading site. It also was while the site with the old field was silent.

**Cause.** Fields were marked only where a site had found a replaced key, and not at sites that the upload had counted.

**Fix.** [An upload hides only what it has compared](../no-guesses-behind-a-cut.md), so the old field stays as a rival. Any new bytes of a higher attempt mark the step's numbered fields. A key that a silent site is known to hold counts as a rival until the two are compared.

**Cost.** Equal bytes from behind a cut leave their step `mixed` for a second or two after the heal.

**Tests.** `a_variable_that_another_attempt_adds_mixes_the_step` and `a_step_is_not_whole_while_a_silent_site_holds_one_of_its_keys_uncompared` in `tests/simulation/cut_scenes.py`.
