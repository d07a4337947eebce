# A disk that takes a drained disk's name is drained too

**Status.** Fixed.

**Found by.** A model testing the operator's tools.

**How it showed.** A drained disk and its neighbour swap mount points, or one deploy gives a drained node's name to a new machine. Both are then drained, and `status` says so. Nothing is lost, and `drain --undo` ends the unwanted drain.

**Cause.** The catalog lists drains by name, and a drain and an enrolment are separate records.

**Fix.** The enrolment of a disk that has moved takes its drain along, in one record, and the disk that it displaces remembers its own. Ending the old name's drain by a second record was unsafe: the second disk of a swap would take the first one's new drain for its own.

**Cost.** A new field in format 6.

**Tests.** `a_disk_keeps_its_drain_when_another_takes_its_name` in `tests/simulation/drain_scenes.py`.
