# The 65th declaration drops the oldest, and short forecasts count as whole

**Status.** Fixed.

**Found by** a model testing the storage core.

**How it showed.** A run was declared to reach step 18, and then got 64 exceptions for single dates. From then on, a forecast on any other date that stopped at step 12 was whole under `step=all`.
Likewise, when each forecast brought its own dated schedule, the first lost it at the 65th. Nothing said so, and the manual lists no such limit.
The promise: a declaration is replaced only by a later one for its dates, and no answer is silently incomplete (Q16, B5).

**Cause.** `Declarations.merge` keeps the last `MOST_DECLARATIONS` of a variable. The oldest is most often the one for the whole run. `MOST_ORDERS` does the same to the run's record at 256.

**Fix.** From format 4 on, a variable keeps every declaration but those whose days were saved and have all expired. `declare` refuses the 1,001st. A run's record, from which new variables and sites learn, holds the last 256, and the last 256 with no end (see [806](806-declare-dropped-after-many-uploads.md)). Joining declarations that differ only in their dates was rejected, since a date also anchors an interval.
From format 5 on, the record drops nothing, and its 20,001st schedule is refused. So the cost below applies only to format 4. See [What is due in any order](../due-in-any-order.md).

**Cost.** A run that gives each day its own schedule keeps about 60 bytes a day for as long as it keeps the fields. A variable or site that is new to a run learns only its last 256 dated schedules.

**Tests.** `tests/cluster/reading/test_declared_schedules.py`.
