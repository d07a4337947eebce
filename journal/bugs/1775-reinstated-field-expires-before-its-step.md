# A reinstated field expires before its step

**Status.** Fixed.

**Found by.** A model that checked a record of clients' requests.

**How it showed.** One variable was withdrawn, the run was moved and extended, and the variable was reinstated. It kept its old expiry, so half the step was soon gone.

**Cause.** A returning field shared only the expiry of its own site's part of the step.

**Fix.** `reinstate` asks every site for the rest of the step, and lengthens the field before it gives the order (`versions/whole_steps.py`). It looks again afterwards, for an `extend` that overlapped.

**Cost.** Four more round trips for `reinstate`.

**Tests.** `a_reinstated_field_lasts_as_long_as_a_step_that_was` in `tests/simulation/lasting_scenes.py`.
