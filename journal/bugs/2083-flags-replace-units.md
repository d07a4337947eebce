# 2083. Flags replace units

**Status.** Open.

**Found by.** A model trying public reports and files.

**How it showed.** Sea-ice concentration with `flag_values` for land comes back with the units `flag table`, and its mean is refused as that of codes.

**Cause.** By reading: `_names_of` in `client/cf/fields.py` replaces the units of any variable that has flags.

**Fix.** None has been tried.

**Tests.** `test_a_variable_with_flags_keeps_its_units` in `tests/cf/test_values_of_real_files.py` is expected to fail.
