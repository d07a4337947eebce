# Zones and aprons

**A point or a basin of a sound site no longer asks a second machine for a chunk.** The gateway calls both machines where two shards share the cells, and each shard keeps the rest of its last chunk. [The figures](one-call-a-machine.md#measured) are beside those of the call that it needed.

## The problem

On 63 machines, 10 of a point's 39 calls to disks needed another machine's chunk. The last machine of a typical point waited 16 ms for that, and read for 3. In the slowest 1% at 500,000 an hour it waited 1,083 ms, and read for 8.
The small grid overstates the share, which is about 4% at true size by arithmetic. But a point has dozens of stripes, and waits for the last.

There were two causes. Shards are equal parts of a body, so one chunk at each end lies in two. And a body has each band of every sheet before the next band, so for the cells of one band some sheets are in one shard and the rest in the next. The second is by far the commoner.

## The options

| Option | Cost | Verdict |
| --- | --- | --- |
| Each shard keeps all that its cells need | Up to half a band of every sheet at each end. By arithmetic, 1.6% of the data at true size with nine data shards, and 25% with the 16 bands of a small grid | Too much disk, though every cell would have one owner |
| Pad shards to whole bands | As much, with parity, and every stored stripe sealed again | No |
| The first node names the other, and the gateway then calls that | No stored change, but two reads in turn | On hard disks that doubles the wait |
| Work out the overlap from the grid's size | A band's width depends on each sheet's depth and packing. A safe margin covers all of a small grid | No |
| **Record the overlap, call both, and keep the rest of one chunk** | Two numbers for each end in the catalog, and at most one or two chunks for each shard | Kept |

## How it works

- The apron is at the end of the shard's own file, after a gap to the next 4,096 bytes. A file beside it would need its own rules for deletion, keeping aside, rescue and descriptors. The file's size gives its length, so opening a shard reads nothing more.
- A read needs no checksum of it. A chunk's runs have theirs, seeded with the stripe and the place, so a torn or foreign apron is damage like any other. The read then gathers, and the node writes the apron anew.
- Zones only route. Each call skips the chunks that start in the other called shards, and the gateway checks that it has every row and strip just once. If not, it reads again the old way. So a wrong zone costs time.
- A band's table of runs follows its chunks, and may lie in the next shard. The node then reads those chunks whole.
- Sealing fits the aprons before its record. The janitor does the same for any stripe without zones, in half of its time. On a stored lake of 3.5 GB that was over within 30 s of the upgrade. Repair fits the apron of a shard that it has made.

The check of the promises took a shard to end with its checksums, and so counted every shard with an apron as lost. It now passes over what follows them.

## Small shards, and the scrub

At first a shard did without an apron that would add over an eighth. [One such stripe](time-after-one-call.md#the-new-bottleneck-a-second-call-for-small-stripes) cost most points a second call. Now every shard has one, which in a tiny stripe may reach over several shards. A stripe's aprons together are at most its body, or twice that in a grid of rows.

The scrub could not check an apron, since a node does not know where the next shard is. Having the janitor compare them on each pass would have cost calls for every stripe. So an apron now ends with a checksum, and a wrong one counts as a damaged block, which repair already knows how to see to.
An absent one is no damage, or every stripe would seem damaged after an upgrade. The janitor or the first read that misses it has it fitted.

**A mistake.** When an apron could not be read and its bytes could not be fetched either, it was cut off. A scene of failing reads showed that, and it is now left as it is.

## What still asks a neighbour

- Statistics. A node reduces whole rows, so it fetches the rest of an area that spans shards.
- An area across a shard's end in a grid of rows. A strip of 16 cells lies in several tiles, which may be in different bands. The apron covers the next chunk only if it is in the same band.

The trial had the client place each shard's strips, in place of the gateway's join. That waits for the relay of basins, since it gains little while the gateway handles every byte anyway.
