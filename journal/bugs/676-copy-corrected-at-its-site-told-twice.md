# A step that was corrected at its copy is announced twice

**Status.** Fixed.

**Found by.** A model testing the storage core.

**How it showed.** A step of two fields was copied to a second site, and one field was corrected
there with `replace`. A subscriber that began afterwards heard the step, the field's withdrawal, the
whole step again, the withdrawal again, and the correction. No fault was needed. One that follows a
single variable, or a correction at the first site, gives three events. The promise: each step comes
once, and a copy is not announced (B4, U1, U5).

**Cause.** The correction hides the copy and the original by two orders, a moment apart.
`Told._ending_sooner` in `gateway/following/told.py` takes the copy's end for that of an earlier
version, since its site also saves that key. So the original waits for the copy's log, which waits
for the original. The copy then goes first, and covers no original. With that rule taken out, the
events are right.

**Fix.** Only the end of an unheard original counts, and not that of a copy. The fault checks now correct a step at any site, its copy's too.

**Cost.** None.

**Tests.** `test_a_late_subscriber_hears_once_of_a_step_that_was_corrected_at_its_copy` in
`tests/cluster/simulations/test_changes_to_saved_steps.py`.
