# A disk loses its drain when another takes its name

**Status.** Fixed.

**Found by.** A model testing the operator's tools.

**How it showed.** Three draining nodes were renamed, and the same deploy gave their names to new machines. `settle` passed, and 40 of 40 fields were lost when the old ones were retired. A drained disk that swapped mount points with its neighbour was filled again.

**Cause.** A disk took its drain to a new name only if the old name had left the config.

**Fix.** It always takes its drain along.

**Cost.** The old name stays drained too: see [1927](1927-drain-also-stays-with-the-name.md).

**Tests.** `a_disk_keeps_its_drain_when_another_takes_its_name` in `tests/simulation/drain_scenes.py`.
