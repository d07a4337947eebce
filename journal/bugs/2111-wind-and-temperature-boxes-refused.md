# 2111. Wind and temperature boxes refused

**Status.** Open.

**Found by.** A model doing an analyst's work.

**How it showed.** Box means of wind speed and temperature, each with its own statistic, are refused for lack of wind components.

**Cause.** By reading: `by_stages` in reductions/planning/parameters.py drops the first stage for what is no wind. That is here the stage of the boxes, and not `derive`.

**Fix.** None has been tried.

**Tests.** `test_wind_and_temperature_have_box_means_together` in `tests/reductions/test_edges_of_maps.py` is expected to fail.
