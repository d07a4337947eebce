# 4001. Seals fail at a sound site, and its series stay slow to read

**Status.** Open, and not traced. Nothing was lost, and no answer was wrong.

**Found by.** Loading the third lake of [a trial on separate machines](../more-loops.md), at 2afa9c2b. Four other lakes of that layout did not show it.

**What happened.** No fault was made, but the machine of one site's janitor lost 1.5 of its four cores to its host.

1. The janitor logged that a disk could not seal a volume because "a shard was damaged as it was written". That is the check which reads a draft back before it counts.
2. 21 s later another seal on that machine failed with "no node gives 32 fields".
3. 15 s after that, the nodes set aside all 13 shards of four stripes as `unnamed`. The load said that all was sealed 63 s after its end, where it usually takes under 20.
4. For the next 13 minutes a point read 10 to 14 MB, where it reads 5 in other lakes. We do not know that this was at the same site.

**A guess.** A second gateway took the starved janitor for dead, so that two ordered the same work. One's clean-up could then remove the other's draft, and the loser's stripes would be unnamed. That would not explain the fourth point, which looks like merges that are not tried again.
The gateways' ordinary log lines were not kept, so nothing confirms this.

**Next.** Pause the janitor again and again while a site merges, in the simulator and on processes, and compare the depth of its stripes with a control.
