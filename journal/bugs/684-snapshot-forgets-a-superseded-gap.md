# A snapshot forgets that a superseded field was missing

**Status.** Fixed.

**Found by.** A model testing the storage core.

**How it showed.** A restart wrote a run's first step again without one of its variables, which then
came in a later step. `param=all` for the first step was partial, with that field as `superseded`.
Once the variable had a further step off its spacing, the same request with `as_of` had the same
values, and was called whole. A new request was still partial. The promise: a snapshot gives the
same answer as before (M16, B5).

**Cause.** A variable's recorded schedule counts superseded steps, unless a restart took them all.
If it has changed since the snapshot, `View._narrow_group` has it worked out again by `from_steps`
in `catalog/rules/scheduling.py`, which never counts them.

**Fix.** From format 4 on, the catalog keeps a variable's schedule when that changes, if any of its
streams has hidden a field (`Tables.rescheduled`). A snapshot is judged by the one that held then.
Counting the superseded steps again would not do, since the steps do not show which restart took
them all.
From format 5 on, these rows stay until their variables are forgotten, so the cap below applies only to format 4. See [What is due in any order](../due-in-any-order.md).

**Cost.** A row for each such change. Only the last 4,096 are kept. A snapshot from before those, or
from before format 4, is judged as it was before this fix.

**Tests.** `test_a_snapshot_still_lacks_a_superseded_field_once_its_variable_has_gone_on` in
`tests/cluster/simulations/test_changes_to_saved_steps.py`.
