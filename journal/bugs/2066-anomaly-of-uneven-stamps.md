# 2066. Anomaly of uneven stamps

**Status.** Open.

**Found by.** A model trying public reports and files.

**How it showed.** If the place of a monthly mean's time follows the month's length, its anomalies are refused as lacking steps. A real CMIP6 file of CESM2 does this. The plain answer is also three or four series, and its CSV is out of order.

**Cause.** By reading: `make_plan` in `reductions/planning/flows.py` unites series that differ in `timeoffset` only for a stage with periods.

**Fix.** None has been tried.

**Tests.** `test_means_with_uneven_stamps_have_anomalies` in `tests/cf/test_times_of_real_files.py` is expected to fail.
