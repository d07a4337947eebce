# Expired bytes that are saved again behind a cut make a sound step `mixed`

**Status.** Fixed.

**Found by.** The reference model, in seed 75531. An earlier model had been changed to allow it.

**How it showed.** Attempt 1 saves one field of a step at Lynx and another at Orca. Lynx's expires. While Orca is cut off, attempt 3 sends Lynx the same bytes again. After the heal, Orca's field is called `mixed`, so answers are incomplete although every byte of the step is attempt 1's. Nothing is lost.

**Cause.** The upload was compared only with the silent site's expired fields.

**Fix.** While a writer is silent, it is also compared with those at the sites that answer, as in [1709](1709-lost-or-expired-field-counts-as-different.md).

**Cost.** None.

**Tests.** `test_an_expired_field_shows_that_an_upload_behind_a_cut_changed_nothing` in `tests/simulations/test_model_histories.py`.
