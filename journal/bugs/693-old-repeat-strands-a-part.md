# An earlier repeat completes one part alone, and the other is never saved

**Status.** Fixed in format 5, by [explicit attempts](../explicit-attempts.md). No repeat stands for a part any more. See [652](652-part-with-a-saved-field-stands-alone.md).
The rest of this page describes format 4.

**Found by.** A model testing the fixes of attempts and parts.

**How it showed.** Part 1 of a saved step was sent twice. Within the hour the job was run again, and
both parts added a variable. Part 0 was saved at once. Part 1 stayed `pending`, and would have been
given up after an hour. The last release saved both. The promise: a step appears once all its parts
are saved (S6).

**Cause.** The earlier repeat counted as part 1, and so completed part 0. The real part 1 then found
neither a waiting part 0 nor a repeat of it.

**Fix.** Parts that are completed by repeats are noted as repeats themselves, before their commit.
So a later part that adds to the step still finds them. A note names its variables, and counts only
for parts that have a member or a variable in common with it, as waiting parts do.

**Cost.** One more catalog entry for each such part.

**Left open at the time.** The two variables then appear one after the other, as in the last release. For one
job, the lake cannot tell an earlier repeat from the part that it awaits.

**Tests.** `tests/cluster/simulations/test_repeated_parts.py`.
