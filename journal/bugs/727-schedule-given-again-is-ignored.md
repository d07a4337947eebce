# A schedule that is given again does not replace an exception

**Status.** Fixed.

**Found by** a model testing the storage core.

**How it showed.** A run was ingested with `schedule="1d"`, and an outage of three days was declared `irregular`. Two of those days were then ingested with `schedule="1d"`. The third was not missing. The same schedule through `declare` made it missing.
The promise: a later declaration replaces an earlier one for the dates that it gives, or else for all (Q16, B5).

**Cause.** `is_known` in `gateway/writing/committing/declaring.py` passes over a schedule that the variable has anywhere among its declarations, even if another is in force on the upload's own dates. That spares exceptions from a job that repeats its schedule with every step.

**Fix.** An upload's schedule counts as known only if it is the one in force on the upload's own days. Otherwise it is a later declaration, as the manual says. At first that held for files that were only sent again, which the release let pass, so those now end no exception.

**Cost.** A job that writes on excepted days with its old schedule ends all of that run's exceptions, and their gaps are then listed again.

**Tests.** `tests/cluster/reading/test_declared_schedules.py`.
