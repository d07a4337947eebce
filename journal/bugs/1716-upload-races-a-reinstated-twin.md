# 1716. An upload and a reinstatement give one period two stamps

**Status.** Fixed. Both stamps can still be saved behind a cut. Open for the rest, which the [known issues](../../docs/known-issues.md) describe.

**Found by.** A model reading the code.

**How it showed.** A NetCDF period was withdrawn. An upload with another time stamp raced its `reinstate`, both succeeded, and requests were refused until they named `timeoffset`.

**Cause.** Orders did not pass the uploads' fence.

**Fix.** A reinstatement of such fields takes a turn at their steps at every site, as an upload can, and then looks again. Two sites that are cut off from each other can still save both stamps.

**Cost.** Uploads for those times wait 3 to 9 s. A reinstatement that takes longer than its turn is not covered.

**Tests.** `of_an_upload_and_a_reinstatement_that_race_one_is_refused` in `tests/simulation/twin_scenes.py`.
