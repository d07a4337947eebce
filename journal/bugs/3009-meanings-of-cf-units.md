# 3009. Units and methods were misread

**Status.** Fixed.

**Found by.** A model testing files, rights and the web page.

**How it showed.** Soil types with the units `1` were interpolated. Daily sums in `mm/day` had totals in `mm/day`. Means of daily totals, and rates per month or year, had none. `kg/kg` conflicted with `kg kg-1`.

**Cause.** Each rule knew only GRIB's spelling.

**Fix.** The rules know CF's too. A sum in a rate's units is that rate if its period is the rate's own, and otherwise has no total.

**Cost.** Means of daily totals now come with units per day, as from GRIB.

**Tests.** `tests/cf/test_statistics_of_files.py`.
