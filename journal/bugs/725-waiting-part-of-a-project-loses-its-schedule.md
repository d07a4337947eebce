# A project's part loses its schedule if it begins a run and waits

**Status.** Fixed.

**Found by** a model testing the storage core.

**How it showed.** Two writers each sent one variable of a project's forecast as a part, with `schedule`. The forecast stopped before its last declared step. The first writer's variable was whole under `step=all`, and the second's was not.
Each operational forecast is a stream of its own, so this held for every forecast. With no project, both were marked. A writer that sends further steps with the schedule mends it.
The promise: a schedule that is given with an upload holds for the parameters that were sent, and no answer is silently incomplete (Q16, B5).

**Cause.** `declare` in `gateway/writing/committing/declaring.py` takes the project from `owner_by_name`, which knows no stream whose first step still waits. The order goes into the record of an open run with those keys, which the project's variables never adopt.
The variable's schedule is then still unknown, so the next forecast does the same.

**Fix.** The order takes the project that the upload was given, if no stream knows it yet.

**Cost.** None.

**Tests.** `tests/cluster/reading/test_declared_schedules.py`.
