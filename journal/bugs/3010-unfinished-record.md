# 3010. An unwritten record was a whole step

**Status.** Fixed, as far as the files can show it.

**Found by.** A model testing files, rights and the web page.

**How it showed.** A job that was killed within its last record left a variable all fill, which was saved. The finished file then got `Conflict`.

**Cause.** Fill reads as missing values.

**Fix.** A file or store that can grow is refused if a variable has no value at its last time. So is a file that changes while it is read.

**A half-written field** passed at first. It is now refused if it has just the cells of the two times before it up to some point, in the order of its levels and rows, and none after that. Those times may lie in earlier files of the call.
Refusing any last time with more missing cells was not built, since clouds and sea ice give that in every other file.

**Why the rest stays.** An unwritten cell holds the very bytes of a missing one. With no earlier time, or a mask that changes, a field that breaks off is byte for byte a finished one whose last rows are land or cloud.
A store's chunks may also be written out of order, and Zarr leaves out those that are all missing.

**Cost.** A last field that is truly empty, or that alone loses just its last cells, must go through xarray.

**Tests.** `tests/cf/test_values.py`.
