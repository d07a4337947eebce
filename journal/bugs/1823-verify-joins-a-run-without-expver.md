# 1823. `verify` joins a run without `expver`

**Status.** Fixed.

**Found by.** A model testing the storage core.

**How it showed.** A GFS run has neither `expver` nor `model`. After `verify` with one of its files, a subscriber that named all its keys heard a step again. Requests were right.

**Cause.** `verify/trial.py` sets samples apart by those two keys, which the selector of such a run cannot name.

**Fix.** Samples also get a `centre` and a `generator` of their own, by which such a run is named.

**Cost.** None.

**Tests.** `tests/verify/test_run_without_expver.py`.
