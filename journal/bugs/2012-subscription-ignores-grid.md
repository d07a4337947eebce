# 2012. Subscription ignores grid

**Status.** Open.

**Found by.** A model testing the clients.

**How it showed.** A subscription accepts `grid` in its selector, and gives each event's `result` on the stored grid: 4 stored values where `extract` with the same keys gives 9 interpolated ones. Nothing is refused or warned of.

**Cause.** By reading: `query/events.py`, `split_selector` takes only `feature`, `area` and `reduce` for the extraction, and `Extraction.of` drops the selector's `grid`.

**Fix.** None has been tried.

**Tests.** `test_an_event_s_result_is_on_the_selector_s_grid` in `tests/cluster/simulations/test_events_of_one_site.py` is expected to fail.
