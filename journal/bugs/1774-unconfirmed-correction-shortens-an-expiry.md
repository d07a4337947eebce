# An unconfirmed correction shortens an expiry

**Status.** Fixed.

**Found by.** A model that wrote a script for each known bug and each weakened check.

**How it showed.** A field was extended while its correction was being saved, and the link then failed. The correction expired weeks before the acknowledged date. The client's retry said that nothing was corrected.

**Cause.** The fix of [109](109-correction-undoes-an-extension.md) asked the holders once, and only the upload knew that it had to.

**Fix.** The commit lists the correction in the catalog, which keeps it until every holder has answered. Upkeep asks again. A retry is told that the correction is saved. See [A commit carries its whole expiry](../whole-expiry.md).

**Cost.** One more log record for a correction. While a holder is silent, an unconfirmed correction keeps its space and cannot be released.

**Tests.** `a_correction_outlasts_what_overlapped_it_however_long_the_cut` and `an_unconfirmed_correction_is_not_released_and_expires_once_it_is_confirmed` in `tests/simulation/lasting_scenes.py`.
