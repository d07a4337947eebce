# A late subscriber hears a move as a withdrawal, once the copy has expired

**Status.** Open.

**Found by** a model testing the storage core.

**How it showed.** A step was copied to another site and withdrawn at its own, where one of its two fields was then reinstated. After the copy had expired, a new subscriber got the step, a withdrawal of both fields, and a backfill of the one. While the copy lived, it got only the step.
The promise: each step is told once, and a copy or a move is not announced (B4, U5).

**Cause.** Not traced. The expired copy seems no longer to count as having held the fields when they were withdrawn.

**Fix.** None yet. Judge a withdrawal by the copies that were live at its time.

**Tests.** `tests/cluster/simulations/test_hearing_of_a_move.py`.
