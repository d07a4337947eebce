# 2000. Equal bytes told twice

**Status.** Open.

**Found by.** A model reproducing earlier suspicions.

**How it showed.** Both sides of a cut save the same bytes, and one copy expires. A subscriber hears a `step` and a `backfill` for them. The manual allows it.

**Cause.** By reading: `_differing` in `gateway/simulations/reconciling.py` compares only fields that both sites can still read.

**Fix.** None has been tried.

**Tests.** `test_equal_bytes_are_told_once_though_a_copy_has_expired` in `tests/cluster/simulations/test_events_across_sites.py` is expected to fail.
