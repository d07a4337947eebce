# 2012. Subscription ignores grid

**Status.** Fixed.

**Found by.** A model testing the clients.

**How it showed.** A subscription accepts `grid` in its selector, and gives each event's `result` on the stored grid: 4 stored values where `extract` with the same keys gives 9 interpolated ones. Nothing is refused or warned of.

**Cause.** `query/events.py`, `split_selector` takes only `feature`, `area` and `reduce` for the extraction, and `Extraction.of` drops the selector's `grid`.

**Fix.** `grid` and `interpolation` belong to the extraction. A `grid` also stays in the selector, or its [cursor would start again](2501-cursor-with-a-grid-starts-again.md).

**Cost.** None.

**Tests.** `test_an_event_s_result_is_on_the_selector_s_grid` in `tests/cluster/simulations/test_events_of_one_site.py`.
