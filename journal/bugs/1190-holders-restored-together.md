# 1190. A catalog restored with its five holders loses steps, though every other machine is intact

**Status:** fixed. It came with the log's holders, and was in no release.

**Found by** reading the code, to state exactly what the holders give up.

**How it showed.** The store and the five holders go back to snapshots, and the whole site restarts. It serves without the later steps, and gives their sequences out again.

**Cause.** The design counted on the other nodes to know how far the log had come. They were told that in heartbeats, and kept it only in memory. The restart trial always spared one holder, so it never drew the case.

**Fix.** Two other machines take turns to [keep each entry](../log-holders.md#when-every-holder-is-set-back), and the site rebuilds itself from those.

**Tests.** `test_a_catalog_that_was_restored_with_every_holder_waits_for_the_other_disks` in `tests/cluster/failures/test_restores.py`.
