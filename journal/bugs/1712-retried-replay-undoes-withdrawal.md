# 1712. A late try at a replay undoes a withdrawal

**Status.** Fixed.

**Found by.** A model testing the clients.

**How it showed.** An upload was `replayed`, and its field then withdrawn or corrected. A further try with the same `Idempotency-Key` saved the old bytes again.

**Cause.** The catalog remembered only uploads that had changed something.

**Fix.** It remembers a mere replay too, but not as a saving that a racing withdrawal must spare.

**Cost.** A replay always writes a catalog entry. A stream keeps the last 1,024 for each set of variables.

**Tests.** `test_a_late_try_at_a_replay_undoes_no_withdrawal_or_correction` in `tests/cluster/writing/test_knowing_a_writer.py`.
