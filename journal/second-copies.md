# Second copies of popular shards

**This is a design, and none of it is built.**

## The problem

[Going round a machine](going-round-by-waits.md) costs 10 to 15 reads for each one moved, and a site at 70% can afford five. In trials, only a cheap second place for each read ended the refusals.
A 1+1 code stood in for it, on 14 machines at 70%. With one machine dead, paused or two slow, it refused nothing in nine runs, even under the old rules, where a 10+3 code refused 49 to 77%.
That code also needed no neighbour's chunk, which reads have since stopped needing. So the gain of the copy alone has still to be measured.

Eight of 256 variables take 3.1% more data for 20 runs. By Zipf's law, the top ten runs take 1.6% and get 81% of those reads.

## The design

| Part | Choice | Why |
| --- | --- | --- |
| What is copied | A data shard's whole file, with its head and apron | It is served by the same code, and checked by the same checksums. `ShardInfo.mark` ties it to one stripe of one history. |
| Where | A disk on a machine that has no data shard of the stripe, if there is one, and otherwise the machine half way round the ring. Spread one machine's copies over many others | A disk keys its shards by stripe, so it can hold only one of each. If one neighbour took all of a lost machine's reads, it would be at 140%. |
| Who knows | Not the catalog. A heartbeat has a digest of each disk's copies, and gateways list them when that changes | This is how [cached copies](cached-copies.md) work. A stale list costs one call that comes back lacking. |
| Popularity | Each gateway counts, for each variable of a run, the different analysts who have read it, fading over hours. The janitor adds those up | One analyst's scan makes nothing popular. A running simulation's new stripes inherit it. |
| Making one | The janitor orders it at the priority of upkeep, after sealing or a merge | A stripe that is about to be merged is not worth copying from hard disks. |
| Room | Inside `cached_share`, the least popular going first | It counts as free, so it gives way to ingest. |
| Freeing | With its stripe, and at once when a stripe is sealed again | A read names its slices by the catalog, so withdrawn fields are never asked for. |

## What reading needs

In `routing._bundles`, a stripe's owner takes its reads unless it is slow. With a copy, the stripe becomes a bundle that both disks hold, at the plain cost, and `_cover` already prefers the disk with the shorter recent wait.
`routing.rebuilt` must not count that disk as a stand-in, so that its part travels in the machine's one call and spends one read of the budget. A disk that lacks the copy must answer so, and not rebuild.

A hedge to a copy costs one read, so it should go when the wait passes the limit, and not twice that. Admission needs no change, since it judges a request by the machines that routing picks.

## Open questions

- On 14 machines, a 10+3 stripe leaves four without a data shard, and three of those have parity. With one disk a machine, a disk must then be able to hold two shards of a stripe.
- Reading both places halves each one's cache hits. Preferring the owner until it waits may be better on hard disks.
- The promise check and the simulator must draw copies that are stale, damaged or half made.
