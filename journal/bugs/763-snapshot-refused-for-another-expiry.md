# A snapshot is refused because another step has expired

**Status.** Fixed for a stream's last 1,024 expiries, and open beyond them. Keeping every range would let a rolling stream's row grow without end. Open for the rest, which the [known issues](../../docs/known-issues.md) describe.

**Found by.** Random histories, compared with [the reference model](../../checks/histories/README.md): seeds 408 and 9105.

**How it showed.** A day expired and was saved again, and a snapshot was taken of it. Then another
day of the same stream expired. The snapshot still gave all its fields, but listed them as `expired`
too, and so was refused. The promise: a snapshot gives the same answer until one of its fields expires.

**Cause.** A stream keeps only the last entry that expired any of its steps. If that is after the
snapshot, the site cannot tell which of the expired steps that a request reaches were live then, and
lists them all.

**Fix.** From format 5 on, a stream keeps the entries that saved and that expired each range of steps
(`catalog/state/lifetimes.py`).

**Cost.** 24 bytes a range, for a stream's last 1,024. Older ranges, and those that expired before
format 5, count as expired at the latest entry that any of them was. So a snapshot which is older than that
entry is still refused if its request reaches them.

**Tests.** `test_a_snapshot_outlasts_the_expiry_of_a_step_that_it_does_not_have` in
`tests/cluster/reading/test_snapshots.py`, and `tests/simulations/test_versions.py`, where the open case is expected to fail.
