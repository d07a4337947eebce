# 1805. Restored holders forget steps while another disk is down

**Status.** Fixed.

**Found by.** A model that turned a known limit into a script.

**How it showed.** With the catalog and five holders set back and the sixth node down, a whole answer had 3 of 8 acknowledged steps.

**Cause.** A site that restarted waited only for the log's holders, though the dead disk had spare copies of the later entries. The restart trial always spared a holder.

**Fix.** If no holder and no member of etcd has kept running, the site [waits for every disk](../log-holders.md#what-no-rule-can-do), unless `never_restored` is set.

**Cost.** Any dead disk keeps a site down after a power cut until an operator acts, even one that died long before. At the rates that the linked page guesses, that is 73% of the power cuts of 720 disks, and not 5.4%.

**Tests.** `test_a_catalog_that_was_restored_with_every_holder_waits_for_the_other_disks` in `tests/cluster/failures/test_restores.py`. The restart trial may now harm every holder, and seeds 1000 to 1059 lost nothing.
