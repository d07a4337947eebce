# A part that repeats a saved field is saved alone, and the others never are

**Status.** Open.

**Found by.** A model testing the storage core.

**How it showed.** Two writers added variables to a saved step with `ingest`, as parts 0 and 1 of 2.
Part 0 also had a field that the step held already. Its new variable was readable at once, without
part 1. Part 1 stayed `pending`, however often both were sent again, and so would be given up after
an hour. A part that races an upload of its variables in the same attempt also leaves the other
waiting. The promise: a step in parts is invisible until all are saved, and then appears (S6, B3).

**Cause.** `Parts._is_saved` in `gateway/writing/committing/parts.py` takes a part for a late repeat
if any one of its fields was ever saved, even if since withdrawn. It is then committed alone, with
its new fields, and never staged. So the other parts cannot find it.

**Fix.** None yet. Commit a part alone only if all of its fields were saved. Stage one that only
repeats fields too, if other parts of its step are waiting.

**Tests.** `test_parts_that_add_variables_appear_together_though_one_repeats_a_field` in
`tests/cluster/simulations/test_changes_to_saved_steps.py` is expected to fail.
