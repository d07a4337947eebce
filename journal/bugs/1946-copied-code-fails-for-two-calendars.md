# 1946. The copied code fails for two calendars

**Status.** Open.

**Found by.** A model that used the web page in Chromium.

**How it showed.** The Python and the command line for a plot of two calendars both get `BadRequest`.

**Cause.** `snippets.js` always asks for xarray or NetCDF, whose one time axis cannot hold both.

**Fix.** None has been tried.

**Cost.** None so far.

**Tests.** `test_the_copied_code_for_two_calendars_runs` in `tests/frontends/test_page_open_bugs.py` is expected to fail.
