# A snapshot is refused because another step has expired

**Status.** Open.

**Found by.** Random histories, compared with [the reference model](../../checks/histories/README.md): seeds 408 and 9105.

**How it showed.** A day expired and was saved again, and a snapshot was taken of it. Then another
day of the same stream expired. The snapshot still gave all its fields, but listed them as `expired`
too, and so was refused. The promise: a snapshot gives the same answer until one of its fields expires.

**Cause.** A stream keeps only the last entry that expired any of its steps. If that is after the
snapshot, the site cannot tell which of the expired steps that a request reaches were live then, and
lists them all.

**Fix.** None yet. The catalog would have to keep the entry at which each step expired, and the one
that saved it, which a rolling stream now forgets. Guessing instead could call a shrunken answer whole.

**Tests.** `test_a_snapshot_outlasts_the_expiry_of_a_step_that_it_does_not_have` in
`tests/cluster/reading/test_snapshots.py` is expected to fail.
