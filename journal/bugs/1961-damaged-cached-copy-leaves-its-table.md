# 1961. A damaged cached copy leaves its table

**Status.** Open.

**Found by.** [Seed 5000211](../open-seeds.md).

**How it showed.** A cached copy's data file is emptied while its node runs. Reads use the stripe, and the copy's table stays.

**Cause.** Caches are not scrubbed.

**Fix.** None has been tried.

**Cost.** None so far.

**Tests.** `an_emptied_cached_copy_leaves_no_table` in `tests/simulation/open_upkeep_scenes.py` is expected to fail.
