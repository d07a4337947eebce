# 2047. Constant refuses noleap view

**Status.** Fixed.

**Found by.** A model testing the clients.

**How it showed.** A field without a time, such as CMIP's `orog` or `sftlf`, counts as Gregorian. So once a model in another calendar has one, `open_dataset({"model": ...})` is refused as having "the calendars noleap and proleptic_gregorian", as are `to_xarray`, NetCDF and Zarr of both variables.

**Cause.** `client/export/cube.py`, `TimeAxes` takes the calendar of a timeless series from its stand-in time, 1970.

**Fix.** A field without a date takes the calendar of the others in its cube.

**Cost.** None.

**Tests.** `test_a_constant_fits_a_view_in_any_calendar` in `tests/client/test_every_format_agrees.py`.
