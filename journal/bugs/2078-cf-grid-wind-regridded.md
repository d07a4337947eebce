# 2078. Cf grid wind regridded

**Status.** Fixed.

**Found by.** A model trying public reports and files.

**How it showed.** An `x_wind` on a rotated grid is put on a plain grid unturned, where its name means east.

**Cause.** `_meaning` in `model/meaning.py` needs the key `components`, which `_fields_of` in `client/cf/fields.py` never sets.

**Fix.** `grid` is also refused where the standard name speaks of x or y and the grid's rows are no parallels. Setting `components` at ingest would have missed the stored fields, and split runs that go on.

**Cost.** None.

**Tests.** `tests/cf/test_places.py`.
