# A corrected step expires by halves

**Status.** Fixed.

**Found by.** A model testing the operator's tools.

**How it showed.** A run was moved off a site, which was retired. One of a step's three variables was corrected. At the expiry the other two went, and `param=all` then gave one field as the whole step.

**Cause.** An unconfirmed correction kept only its own stream's part of the step. Since the fix of [1924](1924-correction-while-site-is-out.md), that can last for good.

**Fix.** Each respite is shared with the step's other streams, as any other extension is.

**Cost.** The whole step keeps its space while the correction is unconfirmed.

**Tests.** `an_unconfirmed_correction_keeps_the_rest_of_its_step` in `tests/simulation/lasting_scenes.py`.
