# A part that repeats a saved field is saved alone, and the others never are

**Status.** Fixed in format 5, by [explicit attempts](../explicit-attempts.md). A part that would add to its attempt's saved step is refused at once. See `test_a_part_adds_nothing_to_a_saved_step_and_is_told_so_at_once` in `tests/cluster/simulations/test_repeated_parts.py`.
The rest of this page describes format 4.

**Found by.** A model testing the storage core.

**How it showed.** Two writers added variables to a saved step with `ingest`, as parts 0 and 1 of 2.
Part 0 also had a field that the step held already. Its new variable was readable at once, without
part 1. Part 1 stayed `pending`, however often both were sent again, and so would be given up after
an hour. A part that races an upload of its variables in the same attempt also leaves the other
waiting. The promise: a step in parts is invisible until all are saved, and then appears (S6, B3).

**Cause.** `Parts._is_saved` in `gateway/writing/committing/parts.py` takes a part for a late repeat
if any one of its fields was ever saved, even if since withdrawn. It is then committed alone, with
its new fields, and never staged. So the other parts cannot find it.

**Fix.** A part that has any new field waits for the others. That alone would have dropped the new
variable of a job that is run again, if its other parts have nothing new and are only replayed. So
such a repeat is noted (`NoteRepeat`), and for an hour counts as present beside a part that also
repeats a field. Staging the repeat itself was weighed: it would block or join later, unrelated parts.

**Cost.** One more catalog entry for a part of files that is wholly replayed. A site keeps the old
rule until it has format 4.

A repeat also counts beside a part with only new variables, if it comes while that part waits. So
sending all the parts again always completes the step.

**Left open at the time.** A part with only new variables stays `pending` if the part with none came before it,
until that one is sent again. The repeat may be a late one from the job that first wrote the step,
and the real part may be yet to come.

**Tests.** `test_parts_that_add_variables_appear_together_though_one_repeats_a_field` in
`tests/cluster/simulations/test_changes_to_saved_steps.py`, and the three tests after it. The last
shows the open case. See also `tests/cluster/simulations/test_repeated_parts.py`.
