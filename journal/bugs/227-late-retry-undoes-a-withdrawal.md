# 227. A late retry undoes a withdrawal

**Status:** fixed.

**Found by** a model that reproduced the known issues.

**How it showed.** After 10,000 other uploads, a retry with its `Idempotency-Key` brought a withdrawn step back (B4).

**Cause.** A site remembered only its last 10,000 uploads.

**Fix.** From format 4 on, each stream also keeps the uploads of its steps until those expire. Steps that were saved earlier have only the old memory.

The row's other leads:

- `MOST_TOUCHES` is gone, with the fix of [219](219-change-never-announced.md). Each of 21 withdrawals of part of one step is told.
- Changes past `STAMPS_KEPT` are not dropped. Their order can repeat a field ([220](220-step-announced-twice.md)), and a sequence that depends on it is refused ([222](222-resuming-repeats-and-skips.md)).
- A run that a rescue has lost whole is numbered from 1 if it is written again, and a bare sequence skipped steps. The lake cannot tell such a run from a new one. So a sequence is now refused for a run that a rescued site has had, unless the rescue kept a log of it. Positions and cursors work.

**Cost.** 16 bytes for each upload of a live step. An upload that goes back in time looks at that moment's streams once.

**Tests.** `tests/simulations/test_lasting.py` and `tests/gateway/test_events_against_a_model.py`, and `tests/cluster/failures/test_rescue.py`.
