# 3001. Consolidated metadata hid steps

**Status.** Fixed.

**Found by.** A model testing files, rights and the web page.

**How it showed.** Days that were appended to a store without consolidating it again were not saved, and `date=all` was whole.

**Cause.** xarray reads the consolidated copy where there is one.

**Fix.** The arrays' own metadata are read. A store that lacks an array which the copy lists is refused.

**Cost.** A read of each array's metadata.

**Tests.** `tests/cf/test_evidence_of_grids.py`.
