# 3006. Values were dated by their forecast's start, or an hour early

**Status.** Fixed.

**Found by.** A model testing files, rights and the web page.

**How it showed.** A scalar lead was dropped. The options for hourly rain moved the temperature in the same order by an hour.

**Cause.** Only a dimension counted as a lead, and `GRIB_stepType=instant` was passed over.

**Fix.** Both are refused by name. `timespan` alone still passes, since resampled means keep that attribute.

**Cost.** Two calls for an order with instants and totals.

**Tests.** `tests/cf/test_times.py`.
