# 2065. Era5 netcdf has no daily total

**Status.** Fixed.

**Found by.** A model trying public reports and files.

**How it showed.** The CDS's hourly rain, sent with `timespan=1h` and `timeoffset=end`, has no total, sum or mean, since it is taken for "a spread". Without those keys the error advises `sum`, which is an hour off.

**Cause.** `_statistic` in `model/meaning.py` calls an instant with a period `other`, and nothing at ingest can give the method.

**Fix.** With a `timespan`, `GRIB_stepType` gives the method that `cell_methods` lacks. The refusal of a total names `timespan`.

**Cost.** Fields that were saved earlier keep their meaning, and must be withdrawn and sent again.

**Tests.** `test_rain_with_a_timespan_has_a_daily_total` in `tests/cf/test_statistics_of_files.py`.
