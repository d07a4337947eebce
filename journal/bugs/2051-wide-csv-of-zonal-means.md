# 2051. Wide csv of zonal means

**Status.** Fixed.

**Found by.** A model doing an analyst's work.

**How it showed.** A wide CSV of zonal means has 6 titles and 24 columns. No latitude is named, pandas shifts every label, and numbers stand under `partial`.

**Cause.** `_place_titles` in client/export/csv.py gives one title to a region that has no names.

**Fix.** Each latitude has a column. Zonal means that differ in their latitudes are refused as a wide CSV.

**Cost.** None.

**Tests.** `test_a_wide_csv_names_each_latitude` in `tests/client/test_every_format_agrees.py`.
