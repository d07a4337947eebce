# A part with other bytes waits, and another writer gets its `Conflict`

**Status.** Fixed. The fix of [652](652-part-with-a-saved-field-stands-alone.md) caused it.
[Explicit attempts](../explicit-attempts.md) have since replaced these rules, and the tests that needed them.

**Found by.** A model testing the fixes of attempts and parts.

**How it showed.** A part had a new variable, and other bytes for a saved field of the same attempt.
It got `pending`. The next writer only repeated its own part, and got `Conflict` for a key that it
had not sent. The promise: other bytes for a saved key get `Conflict` (S11).

**Cause.** A part with any new field was staged, and compared only once the step was whole.

**Fix.** A part with other bytes than this site holds is judged at once, as in the last release.

**Cost.** None.

**Tests.** `test_a_part_with_other_bytes_and_a_new_variable_gets_the_conflict_itself` in
`tests/cluster/simulations/test_repeated_parts.py`.
