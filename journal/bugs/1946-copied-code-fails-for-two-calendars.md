# 1946. The copied code fails for two calendars

**Status.** Fixed.

**Found by.** A model that used the web page in Chromium.

**How it showed.** The Python and the command line for a plot of two calendars both get `BadRequest`.

**Cause.** `snippets.js` always asks for xarray or NetCDF, whose one time axis cannot hold both.

**Fix.** An answer of several calendars is copied with `to_pandas()` or `-o series.csv`, and has no NetCDF button.

**Cost.** None.

**Tests.** `test_the_copied_code_for_two_calendars_runs` in `tests/frontends/test_page_is_true_to_the_lake.py`.
