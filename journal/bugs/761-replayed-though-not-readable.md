# Other bytes are acknowledged as `replayed` under a withdrawn upload's key

**Status.** Fixed.

**Found by** a model testing the storage core.

**How it showed.** A file was sent over HTTP with its name as the `Idempotency-Key`, and withdrawn. The corrected file was sent in the same way. It got 200 and `replayed`, and nothing could be read.
A late try with the same bytes gets that status by design, though the manual says that they are then readable.
The promise: `replayed` means that the same bytes were there already, and are readable (S9, B1).

**Cause.** `_pair_up` in `gateway/writing/fields.py` sorts a key that this upload once saved as `gone` without comparing digests, and `receipts` has no status for a hidden step.

**Fix.** Such a field is compared with the one that the earlier upload saved, and with the one that is readable now. If it is neither, the upload gets `Conflict`. So does a variable that the earlier upload's step lacked, which was also `replayed` and never saved.
A late try with the same bytes, which are hidden by now, gets `expired`. A new status was weighed: released clients could not read it.

**Cost.** A late try reads the digests of its hidden fields. A first try does no more than before.

**Tests.** `tests/cluster/writing/test_knowing_a_writer.py`, and `test_a_late_retry_brings_nothing_back` in `tests/cluster/upkeep/test_expiry.py`.
