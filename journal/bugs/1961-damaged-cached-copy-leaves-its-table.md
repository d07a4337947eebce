# 1961. A damaged cached copy leaves its table

**Status.** Fixed.

**Found by.** [Seed 5000211](../open-seeds.md).

**How it showed.** A cached copy's data file is emptied while its node runs. Reads use the stripe, and the copy's table stays.

**Cause.** A read dropped only the damaged fields that it had asked for.

**Fix.** A read that finds the data file too short drops the whole copy. Caches are still not scrubbed, so one that nobody reads stays until it is displaced or its rule ends.

**Cost.** None.

**Tests.** `an_emptied_cached_copy_leaves_no_table` in `tests/simulation/freeing_scenes.py`.
