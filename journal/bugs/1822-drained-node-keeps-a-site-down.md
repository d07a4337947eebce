# 1822. A drained node keeps a site down

**Status.** Open.

**Found by.** A model testing the storage core.

**How it showed.** A node was drained, settled and switched off, but stayed in the config. After a restart of all the others, the site served nothing.

**Cause.** Since [1805](1805-restored-holders-forget-steps.md), `doubt` in `catalog/log/belief.py` waits for every disk, drained ones too.

**Fix.** None has been tried. A drained disk still takes spare copies of log entries, so passing over it would bring back the loss of 1805. It must stop taking them first.

**Cost.** None yet.

**Tests.** `test_a_site_restarts_without_a_node_that_was_drained` in `tests/cluster/failures/test_disks_that_are_away.py` is expected to fail.
