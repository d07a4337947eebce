# 2044. Two standard runs refused

**Status.** Fixed.

**Found by.** A model testing the clients.

**How it showed.** Two runs in the one calendar `standard`, of which one begins before 1582, as `past1000` and `historical` do, are refused by `to_xarray`, NetCDF, Zarr and the lazy view: "one time axis cannot hold the calendars standard".

**Cause.** `client/results/series.py`, `Series.as_shown` moves each series to the Gregorian numbers by itself, and `client/export/cube.py`, `TimeAxes` then sees two calendars.

**Fix.** A cube shows all its series in one calendar. Beside a run from before 1582, later runs in `standard` keep that calendar's times.

**Cost.** None.

**Tests.** `test_two_runs_in_the_standard_calendar_make_a_dataset` in `tests/client/test_every_format_agrees.py`.
