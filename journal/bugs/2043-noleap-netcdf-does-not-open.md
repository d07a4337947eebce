# 2043. Noleap netcdf does not open

**Status.** Open.

**Found by.** A model testing the clients.

**How it showed.** An answer in a calendar other than the Gregorian, in which one variable has periods of two lengths (`stream=day/amon`), is saved as NetCDF or Zarr without error. xarray then cannot open the file: "unable to decode time units".

**Cause.** By reading: `client/export/calendars.py`, `encoded` writes absent bounds as the smallest int64, which cftime cannot decode. `client/export/dataset.py`, `_with_own_times` fills only bounds that lie along time alone.

**Fix.** None has been tried.

**Tests.** `test_netcdf_with_two_periods_opens_in_any_calendar` in `tests/client/test_every_format_agrees.py` is expected to fail.
