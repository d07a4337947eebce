# One forecast in another calendar cannot become a Dataset

**Status.** Fixed, and never released.

**Found by.** Trying plain GRIB forecasts with `--set calendar=noleap` on a local cluster.

**How it showed.** `to_xarray` raised `AttributeError`.

**Cause.** One run's `reference_time` has no dimension, and NumPy gives the object itself for an index without one.

**Fix.** Times are flattened before they are converted.

**Tests.** `test_a_forecast_in_plain_grib_counts_its_steps_in_the_calendar_that_is_set` in `tests/calendars/test_answers.py`.
