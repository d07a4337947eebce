# 2121. Finer map exhausts a format worker

**Status.** Open.

**Found by.** A model stressing the lake.

**How it showed.** `grid=2/2, reduce=overall-p90` over 30 years of a 5° model has 16,380 values. With `format=netcdf`, one of the gateway's four format workers grew until it was ended at 5 GB. The Python client did the same for 25,000 interpolated points.

**Cause.** By reading: `ReducedAssembly._run` (`client/results/reduced.py`) feeds all places at once, and a percentile keeps copies of every input outside the answer's `Budget`. `carry_out` (`frontends/conversion/worker.py`) caps a worker's files, but not its memory.

**Fix.** None has been tried.

**Tests.** `test_a_finer_map_takes_bounded_memory` in `tests/reductions/test_memory_of_a_request.py` is expected to fail.
