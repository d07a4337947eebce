# 1010. A gateway's first change gets another record's outcome

**Status:** fixed. It was in 56718b76 and the commits of the next twelve minutes, and in no release.

**Found by** a test of placement, which two others ran and bisected. The simulator's seed 710011 had shown wrong values and lost fields after a gateway's restart too, but its verdict was read too late, and its exact commit was not kept.

**How it showed.** A gateway that had restarted wrote acknowledged steps into volume 1, which already held other fields.

**Cause.** An entry [of several batches](../one-sequencer.md) is labelled with how many records each has, and outcomes are dealt out by those counts. The record that begins an era went in front with no label.
So the batch behind it took that record's outcome, which is 1, for the number of its new volume. A site's very first volume is number 1 anyway, and the new tests began each gateway's era before they looked.

**Fix.** That record has a label too, and entries without one cannot be joined.

**What to do otherwise.** It was landed while the simulator's seeds were still running.

**Tests.** The last of `tests/catalog/test_forwarding.py`.
