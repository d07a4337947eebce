# 2003. Equal bytes told as replaced

**Status.** Fixed.

**Found by.** A model checking a record of clients' requests.

**How it showed.** While a site is down, attempt 2 repeats its step elsewhere bit for bit, and attempt 3 then corrects it. A subscriber hears five events for two versions: it is told that attempt 2 replaced the field, and then hears the same bytes again.

**Cause.** By reading: The returning site learns both attempts at once. `_hide_overtaken` in `catalog/simulations/recording.py` goes through them from the lowest with one list of spared fields, so attempt 2 hides a field that only attempt 3 changed. The two equal versions are never joined.

**Fix.** An upload hides only versions that it has compared. The correction is refused until the silent site returns, which is the cost.

**Tests.** `test_equal_bytes_of_a_higher_attempt_are_no_news` in `tests/cluster/simulations/test_events_across_sites.py`.
