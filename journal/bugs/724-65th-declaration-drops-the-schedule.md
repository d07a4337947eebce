# The 65th declaration drops the oldest, and short forecasts count as whole

**Status.** Open.

**Found by** a model testing the storage core.

**How it showed.** A run was declared to reach step 18, and then got 64 exceptions for single dates. From then on, a forecast on any other date that stopped at step 12 was whole under `step=all`.
Likewise, when each forecast brought its own dated schedule, the first lost it at the 65th. Nothing said so, and the manual lists no such limit.
The promise: a declaration is replaced only by a later one for its dates, and no answer is silently incomplete (Q16, B5).

**Cause.** `Declarations.merge` keeps the last `MOST_DECLARATIONS` of a variable. The oldest is most often the one for the whole run. `MOST_ORDERS` does the same to the run's record at 256.

**Fix.** None yet. Join declarations that differ only in their dates, drop those whose dates have expired, and refuse one more rather than forget one.

**Tests.** `tests/cluster/reading/test_declared_schedules.py`.
