# 2078. Cf grid wind regridded

**Status.** Open.

**Found by.** A model trying public reports and files.

**How it showed.** An `x_wind` on a rotated grid is put on a plain grid unturned, where its name means east.

**Cause.** By reading: `_meaning` in `model/meaning.py` needs the key `components`, which `_fields_of` in `client/cf/fields.py` never sets.

**Fix.** None has been tried.

**Tests.** `test_a_wind_along_the_grid_is_not_regridded` in `tests/cf/test_grids_of_real_files.py` is expected to fail.
