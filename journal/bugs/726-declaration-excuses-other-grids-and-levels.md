# One grid's, level's or member's schedule excuses the gaps of the others

**Status.** Fixed.

**Found by** a model testing the storage core.

**How it showed.** A series was declared daily, and lacked a day. That day was no longer missing after `declare` gave another `gridspec` a schedule of two days. The command that a refusal prints names no grid, and so does the same.
It also happened when the job of another member or level gave `schedule="2d"` with its own upload. The manual says that this holds for "the parameters that were sent", which does not tell a writer that it changes other jobs' series.
This is what [213](213-a-declaration-hides-others-gaps.md) left.
The promise: a declaration holds only for what it names, and no answer is silently incomplete (Q12, B5).

**Cause.** `_keys_of` in `gateway/simulations/schedules.py` drops `SOFT_KEYS` from the selector without a word, so by reading `timespan` is dropped too. `_keys_of` in `gateway/writing/committing/declaring.py` also drops `SIBLING_KEYS`.

**Fix.** `declare` keeps every key of its selector, and the command in a refusal names the grid that the request named. An upload's schedule holds for the members, levels and grids that it sends or lists. Only if the run has no others of those parameters, and no other site, does it also hold for those to come, as programs that give it once rely on.

**Cost.** A job that gave one member's upload a new schedule for all members must list them in it, or call `declare`. An upload with a schedule that is new reads the run's variables once. Where each of 50 members gave each day its own schedule, merging the record first took 0.25 s of CPU an upload, and orders are now compared only with those for the same keys.

**Tests.** `tests/cluster/reading/test_declared_schedules.py`.
