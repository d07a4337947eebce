# A full site wedged while it freed expired fields

**Status.** Fixed, with one seed that fails by the check's own limit. A site that an earlier release wedged may need another node: a stripe must be written anew before the old one goes, and no rule makes the room for that.

**Found by.** A model testing the storage core, and the simulator.

**How it showed.** Every fourth day of each run expired at a full site. Use rose from 236 to 283 of 288 MiB, and stayed there. Two seeds on 69555ef5 had a like symptom, and other causes.

| Seed | What happens |
| --- | --- |
| 1303210 | The only disk of one domain is replaced at a full site with 2+2 stripes. Repair is paced, and is still refilling it when steps expire. Sealing is not, and takes the 7 MB that repair still needed, so the last shard, of 2.15 MB, never fits. Other stripes are sealed again as 1+2, which fills two more disks |
| 1303710 | Nothing is stuck. A disk of 18.6 MB is refilled at a `repair_rate` of 150 kB/s, which takes 124 s, and the check allows 120. The log has new copies in every ten seconds until then. [Seed 951300](../last-storage-seeds.md) is the same. The check is unchanged, so such a seed can still fail |

**Cause.** A deep stripe that has thinned out is rewritten volume by volume, and frees nothing until the last has left. Each job borrowed the reserve as if it freed the stripe, so many stripes were half done when it ran out. Even one could stop: the reserve covered its new shards, but not the last job's scratch space beside them.

**Fix.** Of the stripes that go in parts, only the one nearest to its end may borrow. The others use only room that is really free. The reserve covers that stripe's shards and one job, and a stripe that has begun goes on in single volumes.

For seed 1303210, the first try let a disk that replaces a lost one fill its reserve with that disk's shards, as the old one had. That stays, but the seed still failed. Sealing now also leaves such a disk the room that repair has yet to fill. With these two changes on 69555ef5, applied only to nearly full disks so that the seed keeps its history, it breaks no rule. So does ingest, when it chooses a new volume's disks. What can no longer be rebuilt keeps no room.

**Cost.** A disk with deep stripes keeps up to twice the reserve: up to 240 GB by default, or 23% of a disk under 1 TB. A full site frees thinned stripes one at a time.

**Tests.** `tests/gateway/sealing/test_stripes_in_parts.py`, and `test_only_the_disk_that_replaces_a_full_one_may_repair_into_its_room_for_sealing` in `test_decisions.py`. The larger reserve made [a site of three full too soon](636-a-site-of-three-was-full-too-soon.md). A site without its reserves has an expected failure in `test_stripes_in_parts.py`.
