# 2043. Noleap netcdf does not open

**Status.** Fixed.

**Found by.** A model testing the clients.

**How it showed.** An answer in a calendar other than the Gregorian, in which one variable has periods of two lengths (`stream=day/amon`), is saved as NetCDF or Zarr without error. xarray then cannot open the file: "unable to decode time units".

**Cause.** `client/export/calendars.py`, `encoded` writes absent bounds as the smallest int64, which cftime cannot decode. `client/export/dataset.py`, `_with_own_times` fills only bounds that lie along time alone.

**Fix.** In every calendar but the Gregorian, an absent field has an empty period, whichever axes its bounds have.

**Cost.** None.

**Tests.** `test_netcdf_with_two_periods_opens_in_any_calendar` in `tests/client/test_every_format_agrees.py`.
