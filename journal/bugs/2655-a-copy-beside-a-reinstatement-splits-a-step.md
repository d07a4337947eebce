# 2655. A copy beside a reinstatement splits a step

**Status.** Fixed.

**Found by.** A model testing the core.

**How it showed.** A run was copied for a year while one of its variables was reinstated. Both calls succeeded, and half the step expired, in 32 runs of 40.

**Cause.** The copy had listed the step before the field came back, and saved it after `reinstate` had last looked at the other sites.

**Fix.** A copy ends by going through the steps that have had a field reinstated, until it finds nothing new. Each of the two calls thus looks after it has written, so one sees the other. Looking only at what was reinstated since the copy began would miss a copy that is resumed.

**Cost.** One more call to each other site for a copy. Reinstated steps are compared twice.

**Tests.** `a_field_that_is_reinstated_during_a_copy_lasts_as_long_as_its_step` in `tests/simulation/lasting_scenes.py`.
