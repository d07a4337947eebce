# A step that is half replaced behind a cut is served as whole

**Status.** Fixed in format 5. See [uploads behind a cut](../uploads-behind-a-cut.md).

**Found by.** Trying the new rules for attempts on real processes.

**How it showed.** A silent site had attempt 1's `10u` and `2t`. Attempt 2 sent only another `10u` to a second site. Once the link was back, answers joined the new `10u` with the old `2t`, and were complete.

**Cause.** An upload is judged by the sites that answer, and nothing judged it again.

**Fix.** The returning site notes the fields that are left over. Answers list them as `mixed` until the attempt brings them too, or they are hidden.

**Tests.** `tests/cluster/simulations/test_half_steps.py`.
