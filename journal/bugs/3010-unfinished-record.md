# 3010. An unwritten record was a whole step

**Status.** Fixed. Open for the rest, which the [known issues](../../docs/known-issues.md) describe.

**Found by.** A model testing files, rights and the web page.

**How it showed.** A job that was killed within its last record left a variable all fill, which was saved. The finished file then got `Conflict`.

**Cause.** Fill reads as missing values.

**Fix.** A file or store that can grow is refused if a variable has no value at its last time. So is a file that changes while it is read.

**Cost.** A last field that is truly empty must go through xarray. A half-written field passes.

**Tests.** `tests/cf/test_values.py`.
