# One grid's, level's or member's schedule excuses the gaps of the others

**Status.** Open.

**Found by** a model testing the storage core.

**How it showed.** A series was declared daily, and lacked a day. That day was no longer missing after `declare` gave another `gridspec` a schedule of two days. The command that a refusal prints names no grid, and so does the same.
It also happened when the job of another member or level gave `schedule="2d"` with its own upload. The manual says that this holds for "the parameters that were sent", which does not tell a writer that it changes other jobs' series.
This is what [213](213-a-declaration-hides-others-gaps.md) left.
The promise: a declaration holds only for what it names, and no answer is silently incomplete (Q12, B5).

**Cause.** `_keys_of` in `gateway/simulations/schedules.py` drops `SOFT_KEYS` from the selector without a word, so by reading `timespan` is dropped too. `_keys_of` in `gateway/writing/committing/declaring.py` also drops `SIBLING_KEYS`.

**Fix.** None yet. Keep the keys that a selector names. Let an upload's schedule reach other members and levels only where they have none of their own.

**Tests.** `tests/cluster/reading/test_declared_schedules.py`.
