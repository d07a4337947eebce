# An ensemble statistic fails with status 500 when nothing matches

**Status:** fixed.

**Found by:** a model testing the clients and connectors.

**How it showed:** `number=all` with `reduce=ensemble-mean` matches no series, because the parameter or `expver` is not stored, or because the site that holds the ensemble is down and has not been heard from about it. With listed members the answer is `Incomplete`.
An internal error with no missing keys, also when a partial answer was asked for. No value is wrong.
docs/promises.md says that what is not delivered is refused with its keys, or listed in a partial answer.

**Cause:** In `_beside_members` (`query/match/candidates.py`), `members` is made from an empty list, so it is not an array of booleans, and `~members` raises `TypeError`.

**Fix:** The array has the type `bool`. The fault came with the fix of 304, and was never released.

**Cost:** none.

**Tests:** `tests/client/test_ensemble_gaps.py`: `test_an_ensemble_mean_of_nothing_lists_what_is_missing`.
