# 2083. Flags replace units

**Status.** Open.

**Found by.** A model trying public reports and files.

**How it showed.** Sea-ice concentration with `flag_values` for land comes back with the units `flag table`, and its mean is refused as that of codes.

**Cause.** `_names_of` in `client/cf/fields.py` replaces the units of any variable that has flags.

**Fix.** It is fixed for NetCDF files alone. There a variable keeps its units if all its `flag_values` lie outside its valid range, since no code is then left among its values. Applying the range to stores and Datasets too failed, and was undone ([1908](1908-stale-range-masks-dataset-extremes.md), [1909](1909-unpacked-range-refuses-dataset.md)). They keep their codes, and so the units `flag table`.

**Cost.** A run that was saved as `flag table` gets `Conflict` for further steps from NetCDF files, as for any change of units. So does a run that mixes such files with stores or Datasets.

**Tests.** `test_flags_outside_the_range_leave_the_units` in `tests/cf/test_values.py` is expected to fail for a store and a Dataset.
