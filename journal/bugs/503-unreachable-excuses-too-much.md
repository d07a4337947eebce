# 503. One `unreachable` entry excuses too much

**Status:** fixed.

**Found by** a model reviewing the fault checks.

**How it showed.** In made-up records it excused any unlisted step of that site, half a step, and a snapshot with other bytes. A step of two jobs was an accepted result.

**Cause.** The judges in `checks/promises/judge/simulations/` asked only whether there was such an entry.

**Fix.** The entry must cover the field. Fields that were saved together are delivered together or not at all. Two answers of one snapshot may differ only by whole steps that are listed. A step of two jobs is no longer accepted.

**Cost.** None.

**Tests.** `tests/promises/test_judge_excuses.py` and `test_judge_answers.py`.
