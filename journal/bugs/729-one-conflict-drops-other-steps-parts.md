# One step's conflict drops the acknowledged parts of all the upload's steps

**Status.** Fixed.

**Found by** a model testing the storage core.

**How it showed.** One writer sent part 0 of four days, and got `pending`. The other sent part 1, and got `Conflict`, since another site had other bytes for one of its fields on one day. It sent the three other days again, and got `pending` for each.
Part 0 of all four days had been dropped, and nobody was told. If the rival field is at the same site, the three days are saved.
The promise: `pending` means that the part is saved, and the step appears once all its parts are (S6).

**Cause.** `Parts._complete` commits all the whole steps of an upload together, and on any `Conflict` abandons all their parts. Other sites are compared only then, and not when a part is staged.

**Fix.** Only the writer that gets the `Conflict` loses its parts. The others go on waiting, also for the step in conflict, and so complete it once the rival is withdrawn. Comparing each part with the other sites as it is staged was weighed: it would ask them once for each part.

**Cost.** A waiting part that is itself in conflict stays until a higher attempt comes, or it is given up. A site keeps the old rule until it has format 4.

**Tests.** `tests/cluster/writing/test_waiting_parts.py`.
