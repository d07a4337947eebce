# 2121. Finer map exhausts a format worker

**Status.** Fixed.

**Found by.** A model stressing the lake.

**How it showed.** `grid=2/2, reduce=overall-p90` over 30 years of a 5° model has 16,380 values. With `format=netcdf`, one of the gateway's four format workers grew until it was ended at 5 GB. The Python client did the same for 25,000 interpolated points.

**Cause.** `ReducedAssembly._run` fed all places at once, and a percentile keeps copies of every input outside the answer's `Budget`.

**Fix.** The client takes places in the same bands as a site does, and no longer copies a single series first. The worker's peak is 0.5 GB.

**Cost.** None.

**Tests.** `test_a_finer_map_takes_bounded_memory` in `tests/reductions/test_memory_of_a_request.py`.
