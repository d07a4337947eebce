# 2046. Chunked view cannot be written

**Status.** Fixed.

**Found by.** A model testing the clients.

**How it showed.** A lazy view with `chunks` of means in any stated calendar but the proleptic Gregorian, `standard` included, cannot be written with `to_netcdf` or `to_zarr`. Both raise a `ValueError` about the encoding of `time_bounds`.

**Cause.** `client/export/calendars.py`, `decoded` puts `units` without `dtype` into each time's encoding, which xarray refuses for chunked arrays.

**Fix.** Decoded times get the whole encoding that saved ones have, with its `dtype`.

**Cost.** None.

**Tests.** `test_a_chunked_view_is_written_in_any_calendar` in `tests/client/test_every_format_agrees.py`.
