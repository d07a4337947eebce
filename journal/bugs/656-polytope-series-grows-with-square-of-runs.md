# 656. Through Polytope, a series grows with the square of its runs

**Status:** fixed.

**Found by** a model testing the clients and connectors.

**How it showed.** Two years of ERA5's hourly rain at one point, 17,544 values, came through polytope-client as 719 MB. At eight points they were refused with 413, after the gateway had written 4 GiB. The release gives 1.3 MB and 10.5 MB (K22). By that rate one point is refused from five years on. The fix of 309 caused this, and was never released.

**Cause.** `point_series` in `frontends/covjson/polytope.py` spreads each run over the valid times of all runs, and repeats those times in each coverage. ERA5's rain has two runs a day.

**Fix.** More than 32 runs come as one Dataset each, as labelled points do. Giving runs that share no time as one coverage would have put one run's date on all.

**Cost.** The answer's shape changes at 32 runs.

**Tests.** `tests/frontends/test_polytope.py`.
