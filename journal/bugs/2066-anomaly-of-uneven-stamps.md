# 2066. Anomaly of uneven stamps

**Status.** Fixed.

**Found by.** A model trying public reports and files.

**How it showed.** If the place of a monthly mean's time follows the month's length, its anomalies are refused as lacking steps. A real CMIP6 file of CESM2 does this. The plain answer is also three or four series, and its CSV is out of order.

**Cause.** `make_plan` in `reductions/planning/flows.py` unites series that differ in `timeoffset` only for a stage with periods.

**Fix.** Variables that differ only in `timeoffset` and share no period are one series, in plain answers and in reductions (`query/continuations.py`).

**Cost.** Such a series has `timeoffset` in `keys()`, and not in `key`. Its statistics are dated by the periods' starts, and need upgraded gateways and clients.

**Tests.** `test_means_with_uneven_stamps_are_one_series` in `tests/cf/test_statistics_of_files.py`.
