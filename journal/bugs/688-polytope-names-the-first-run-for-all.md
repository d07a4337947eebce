# 688. Through Polytope, one step of several forecasts is labelled as the first's

**Status:** fixed.

**Found by** a model testing the clients and connectors.

**How it showed.** Step 24 of four daily forecasts was asked for as a time series. earthkit gave all four values the `datetime` of the first forecast, so they seemed to be its steps 24, 48, 72 and 96 (V1, K22). With labelled points, `reference_time` says the same. The valid times and values are right. With two steps each value has its own run, and EDR leaves the label out. The release does the same.

**Cause.** `Arrangement.runs` takes fields of one step as a single series. `point_series` in `frontends/covjson/polytope.py` then names the run of its first field.

**Fix.** Such a series names no run, as in EDR.

**Cost.** covjsonkit then gives a Dataset along `t` alone for each point, member and level.

**Tests.** `tests/frontends/test_one_step_of_several_runs.py`.
