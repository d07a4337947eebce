# 2111. Wind and temperature boxes refused

**Status.** Fixed.

**Found by.** A model doing an analyst's work.

**How it showed.** Box means of wind speed and temperature, each with its own statistic, are refused for lack of wind components.

**Cause.** `by_stages` in reductions/planning/parameters.py drops the first stage for what is no wind. That is here the stage of the boxes, and not `derive`.

**Fix.** What is no wind skips the stage `derive`, wherever that stands.

**Cost.** None.

**Tests.** `test_wind_speed_and_temperature_share_a_request_for_boxes` in `tests/reductions/test_edges_of_maps.py`.
