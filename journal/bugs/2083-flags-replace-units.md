# 2083. Flags replace units

**Status.** Fixed.

**Found by.** A model trying public reports and files.

**How it showed.** Sea-ice concentration with `flag_values` for land comes back with the units `flag table`, and its mean is refused as that of codes.

**Cause.** `_names_of` in `client/cf/fields.py` replaces the units of any variable that has flags.

**Fix.** A variable keeps its units if all its `flag_values` lie outside its valid range. In a store or Dataset only those flags are made missing. Applying the whole range there failed, and was undone ([1908](1908-stale-range-masks-dataset-extremes.md), [1909](1909-unpacked-range-refuses-dataset.md)). A Dataset that has lost its packing keeps its codes, since they can no longer be found.

**Cost.** A run that was saved as `flag table` gets `Conflict` for further steps, as for any change of units.

**Tests.** `test_flags_outside_the_range_leave_the_units` and `test_packed_flags_are_missing_unless_xarray_has_forgotten_the_packing` in `tests/cf/test_values.py`.
