# 2126. Correction with new variable splits step

**Status.** Fixed.

**Found by.** A model trying to break a fix.

**How it showed.** No fault. One `replace` upload corrects a named run's field and adds a variable to that step. They get two names. The new one has the default expiry (as its receipt says), `extend` by name passes it over, and half the step goes. **New: 00f00b94 keeps both for the run's year.**

**Cause.** By reading: `under_old_names` in `writing/committing/inheriting.py` names each key, and not each step.

**Fix.** A new key takes the name of the fields that the upload corrects in its step.

**Cost.** None.

**Tests.** `test_a_new_variable_stays_with_the_correction_beside_it` in `tests/cluster/simulations/test_names_of_corrections.py`.
