# 2128. Correction of withdrawn field leaves name

**Status.** Fixed.

**Found by.** A model trying to break a fix.

**How it showed.** No fault. A named run's field is withdrawn, and corrected at another site. It takes the default name and expiry, `extend` by name misses it, and half the step goes. 00f00b94 too.

**Cause.** Other sites told only of their readable fields.

**Fix.** They also tell the names of the withdrawn ones.

**Cost.** None.

**Tests.** `test_a_correction_has_the_name_of_a_field_withdrawn_elsewhere` in `tests/cluster/simulations/test_names_of_corrections.py`.
