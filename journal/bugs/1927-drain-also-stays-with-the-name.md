# A disk that takes a drained disk's name is drained too

**Status.** Open.

**Found by.** A model testing the operator's tools.

**How it showed.** A drained disk and its neighbour swap mount points, or one deploy gives a drained node's name to a new machine. Both are then drained, and `status` says so. Nothing is lost, and `drain --undo` ends the unwanted drain.

**Cause.** The catalog lists drains by name, and a drain and an enrolment are separate records.

**Fix.** None yet. Ending the old name's drain at enrolment is unsafe: the second disk of a swap would take the first one's new drain for its own, and end it. Drains must be kept by serial, or move in one record.

**Cost.** None yet.

**Tests.** `test_a_disk_does_not_take_a_drain_with_a_name` in `tests/simulation/test_retiring.py`.
