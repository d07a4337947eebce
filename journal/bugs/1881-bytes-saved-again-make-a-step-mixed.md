# Expired bytes that are saved again behind a cut make a sound step `mixed`

**Status.** Open.

**Found by.** The reference model, in seed 75531. An earlier model had been changed to allow it.

**How it showed.** Attempt 1 saves one field of a step at Lynx and another at Orca. Lynx's expires. While Orca is cut off, attempt 3 sends Lynx the same bytes again. After the heal, Orca's field is called `mixed`, so answers are incomplete although every byte of the step is attempt 1's. Nothing is lost.

**Cause.** Not traced in the source. The bytes count as first saved by attempt 3, so they seem not to be compared with the expired field at the same site.

**Fix.** None yet. Sending the rest of the step with attempt 3 ends the mark.

**Cost.** None.

**Tests.** `test_an_expired_field_shows_that_an_upload_behind_a_cut_changed_nothing` in `tests/simulations/test_model_histories.py` is expected to fail.
