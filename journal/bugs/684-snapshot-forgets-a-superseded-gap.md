# A snapshot forgets that a superseded field was missing

**Status.** Open.

**Found by.** A model testing the storage core.

**How it showed.** A restart wrote a run's first step again without one of its variables, which then
came in a later step. `param=all` for the first step was partial, with that field as `superseded`.
Once the variable had a further step off its spacing, the same request with `as_of` had the same
values, and was called whole. A new request was still partial. The promise: a snapshot gives the
same answer as before (M16, B5).

**Cause.** A variable's recorded schedule counts superseded steps, unless a restart took them all.
If it has changed since the snapshot, `View._narrow_group` has it worked out again by `from_steps`
in `catalog/rules/scheduling.py`, which never counts them.

**Fix.** None yet. Have `as_it_was` count the superseded steps that the recorded schedule counted.

**Tests.** `test_a_snapshot_still_lacks_a_superseded_field_once_its_variable_has_gone_on` in
`tests/cluster/simulations/test_changes_to_saved_steps.py` is expected to fail.
