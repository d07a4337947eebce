# 2052. Mean along a parallel crashes

**Status.** Fixed.

**Found by.** A model doing an analyst's work.

**How it showed.** The mean of `area=0/120/0/280` is computed, but its Dataset and table fail with ZeroDivisionError.

**Cause.** `centres` in geometry/regions/sampling.py weighs points by areas that are all zero.

**Fix.** A region without area takes its centre from its corners.

**Cost.** None.

**Tests.** `test_the_mean_along_a_parallel_makes_a_dataset` in `tests/client/test_every_format_agrees.py`.
