# A schedule that is given again does not replace an exception

**Status.** Open.

**Found by** a model testing the storage core.

**How it showed.** A run was ingested with `schedule="1d"`, and an outage of three days was declared `irregular`. Two of those days were then ingested with `schedule="1d"`. The third was not missing. The same schedule through `declare` made it missing.
The promise: a later declaration replaces an earlier one for the dates that it gives, or else for all (Q16, B5).

**Cause.** `is_known` in `gateway/writing/committing/declaring.py` passes over a schedule that the variable has anywhere among its declarations, even if another is in force on the upload's own dates. That spares exceptions from a job that repeats its schedule with every step.

**Fix.** None yet. Declare it for the upload's dates where another is in force there, or else say in the manual that a repeated schedule changes nothing.

**Tests.** `tests/cluster/reading/test_declared_schedules.py`.
