# A slow link passed for an overload

**Status.** Fixed. No answer was wrong.

**Found by.** A model testing the lake under stress.

**How it showed.** With a round trip of 0.6 s to a site that held the fields, a gateway refused 366 of 600 points at 30 a second, and used 7% of a core.

**Cause.** A request held its turn while it waited for other sites, and long turns made the gateway run only six at once.

**Fix.** [A turn covers only the work at its own site](../admission-by-work-done-here.md). All 600 are answered, in a median of 0.61 s.

**Tests.** `test_waiting_for_another_site_takes_no_turn` in `tests/gateway/test_overload.py`.
