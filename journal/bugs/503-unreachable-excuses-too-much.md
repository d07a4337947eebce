# 503. One `unreachable` entry excuses too much

**Status:** open.

**Found by** a model reviewing the fault checks.

**How it showed.** In made-up records it excused any unlisted step of that site, half a step, and a snapshot with other bytes. A step of two jobs was an accepted result.

**Cause.** The judges in `checks/promises/judge/simulations/` ask only whether there is such an entry.

**Fix.** A step of two jobs is no longer accepted. The rest is open.

**Tests.** `test_half_a_step_is_found_though_the_rest_is_called_unreachable` in `tests/promises/test_judge_excuses.py`, expected to fail.
