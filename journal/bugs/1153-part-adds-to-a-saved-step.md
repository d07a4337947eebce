# 1153. A part adds another member to a step that its attempt has saved

**Status.** Fixed.

**Found by.** Random histories, seed 83167.

**How it showed.** A part had one member that its attempt had saved at the site, and one that a higher attempt had saved elsewhere. It made a copy of the second, where the manual gives `Conflict`.

**Cause.** The fix for seed 76610 judged each field of a part by itself.

**Fix.** A part is judged as a whole.

**Tests.** `test_a_part_can_only_repeat_once_its_attempt_has_saved_any_of_its_members` in `tests/simulations/test_model_histories.py`.
