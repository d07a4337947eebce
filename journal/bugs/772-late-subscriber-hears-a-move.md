# A late subscriber hears a move as a withdrawal, once the copy has expired

**Status.** Fixed.

**Found by** a model testing the storage core.

**How it showed.** A step was copied to another site and withdrawn at its own, where one of its two fields was then reinstated. After the copy had expired, a new subscriber got the step, a withdrawal of both fields, and a backfill of the one. While the copy lived, it got only the step.
The promise: each step is told once, and a copy or a move is not announced (B4, U5).

**Cause.** A log holds a field only if it can still read it, or hides it later (`Log.holding`). A catalog does not keep when a step expired, so the merge cannot tell this from a copy that had expired before the withdrawal. There the withdrawal must be told. In doubt it tells it, and the subscriber ends with the right fields.

**Fix.** A move is now a copy and a `release`, which adds nothing to a log. See [telling by identity](../telling-by-identity.md). A move that was made by a withdrawal before format 5 is still heard as one once its copy has expired.

**Tests.** `tests/cluster/simulations/test_hearing_of_a_move.py`.
