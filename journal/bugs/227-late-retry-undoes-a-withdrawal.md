# 227. A late retry undoes a withdrawal

**Status:** partly fixed.

**Found by** a model that reproduced the known issues.

**How it showed.** After 10,000 other uploads, a retry with its `Idempotency-Key` brought a withdrawn step back (B4).

**Cause.** A site remembered only its last 10,000 uploads.

**Fix.** From format 4 on, each stream also keeps the uploads of its steps until those expire. Steps that were saved earlier have only the old memory.

Two leads of this row were not reproduced: numbers that are used again after a rescue, and changes past `MOST_TOUCHES` or `STAMPS_KEPT`.

**Cost.** 16 bytes for each upload of a live step. An upload that goes back in time looks at that moment's streams once.

**Tests.** `tests/simulations/test_lasting.py`.
