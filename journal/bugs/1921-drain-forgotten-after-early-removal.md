# A drain is forgotten when its node leaves the config

**Status.** Fixed.

**Found by.** A model testing the operator's tools.

**How it showed.** Three draining nodes left `hosts.yaml` too early, and were put back. `settle` passed while they held every copy, and 40 of 40 fields were lost when they were retired. A drained node's new name or new disk was not drained either.

**Cause.** The janitor ended the drain of any name that left the config, so that a new node could take the name.

**Fix.** The catalog only notes that the name has left. The drain ends when another disk is enrolled under it. A disk takes its drain to a new name, and a node's drain covers its later disks.
Ending the drain once the disk has no volumes would be simpler, but a node that returns empty would then take new data just before it is retired.

**Cost.** The catalog keeps the name of each retired disk. While a site is in format 5, a name that is used again needs `drain --undo`.

**Tests.** `tests/simulation/drain_scenes.py`.
