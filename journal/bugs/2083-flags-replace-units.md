# 2083. Flags replace units

**Status.** Fixed.

**Found by.** A model trying public reports and files.

**How it showed.** Sea-ice concentration with `flag_values` for land comes back with the units `flag table`, and its mean is refused as that of codes.

**Cause.** `_names_of` in `client/cf/fields.py` replaces the units of any variable that has flags.

**Fix.** A variable keeps its units if all its `flag_values` lie outside its valid range, since no code is then left among its values.

**Cost.** A run that was saved as `flag table` gets `Conflict` for further steps, as for any change of units.

**Tests.** `tests/cf/test_values.py`.
