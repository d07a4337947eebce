# A spare shard was removed just after another disk was lost

**Status.** Fixed.

**Found by.** The simulator, with seed 1302622 on 69555ef5.

**How it showed.** Stripes of 1+2 went from three copies to two. In that seed a node had returned from a failing disk with shards that had been rebuilt elsewhere. Another machine was emptied at 08:17:57, and six seconds later the first node put its spare shards aside.

With two log lines added, which shift the seed's timing, it breaks the same rule and shows the order. All holders of stripe 93 were checked at 1072.4 s. A holder came back empty at 1076.1 s. The reread of another holder's shard, which had queued behind a large one at `repair_rate`, ended at 1079.1 s, and the spare went at once. Seed 1102901 on b8db359 is described alike, and was not run again.

**Cause.** The quick check of all holders came before the slow reread, and was not repeated. Spare copies, replaced copies and unused stripes had the same order.

**Fix.** Each of those paths ends with the quick check of all holders.

**Cost.** One more small call to each holder for each removal, and two for an unused stripe. A disk that is lost in the milliseconds between that check and the removal still finds the spare set aside, for `keep_aside`.

**Tests.** `test_nothing_spare_goes_if_a_disk_is_lost_while_the_others_are_reread` in `tests/gateway/sealing/test_spare_shards.py`.
