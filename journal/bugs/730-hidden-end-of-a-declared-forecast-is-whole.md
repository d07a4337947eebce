# A declared forecast whose end is superseded, withdrawn or expired counts as whole

**Status.** Fixed.

**Found by** a model testing the storage core.

**How it showed.** A forecast was declared and saved to step 24, and restarted at step 12 with `supersede`. With its `date` and `time`, `step=all` gave three steps of five unmarked, and so did `valid`. Their maximum was `whole`.
The same held after its last steps were withdrawn, and for `time=all` on a given date whose first forecast had expired. If those steps were never sent, they are listed.
The promise: a declared schedule counts on any dates that you give, and to the end of each forecast that has begun (Q1, Q16, B5).

**Cause.** `_declared_beyond_ends` in `query/completeness/coverage.py` leaves out what is in `series.expired`, which holds hidden steps too. `holes` covers only what lies between the run's first and last live step. So it shows at the ends of a run, which is where the newest forecast is.

**Fix.** A declared step is due on given dates whether it was ever saved or not. Under `date=all`, only the steps before the run's first live one are spared, since a rolling window is whole.

**Cost.** A request with a date and `step=all` is refused once that declared forecast's first steps have expired.

**Tests.** `tests/cluster/reading/test_declared_schedules.py`.
