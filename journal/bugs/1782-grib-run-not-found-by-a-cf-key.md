# A GRIB run is not found by `cordex_domain`

**Status.** Fixed.

**Found by.** A model testing runs at several sites.

**How it showed.** A mirror selected a GRIB run by that key, and copied nothing, with no `trouble`.

**Cause.** `words_for` expected four keys in every default name, though only NetCDF runs have them there. Requests used the same test to decide whether a silent site matters.

**Fix.** Those keys no longer rule out a name, and a mirror asks every source anyway.

**Cost.** A request by those keys asks sites whose runs differ only in them.

**Tests.** `a_grib_run_is_found_by_a_key_that_only_names_netcdf_runs` in `tests/simulation/copied_run_scenes.py`.
