# The cost of a point

**The aim was a third of 238e1e2e's CPU for a point, and half for the mix. Each now takes 0.70, so both are missed.**

## The problem

After [prepared selections](prepared-selections.md), a cold point still took 41 ms of the lake's CPU, where 238e1e2e took 45. The aim is 15.

## How it was measured

The lake has three sites, each with two gateways and four nodes of one disk, with TLS and etcd, at nside 32. One simulation runs, and 20 points a second are checked.
[sampler.c](cost-of-a-point/sampler.c) interrupts an event loop after each 0.25 ms of its own CPU time and notes its Python stack, so a system call counts where it was made.
The VM had a load of about 14. There a point took 20 ms in gateways and 27 in nodes beyond their idling. The sampler adds about a fifth, which the tables leave out.

| Gateways | ms |
| --- | --- |
| 45 messages: the loop, the system, TLS, framing, tasks and dispatch | 7.5 |
| Addresses, routes, and each disk's call with its hedging | 2.5 |
| Clipping the selection at three sites | 2.3 |
| HTTP, the token, admission and the log | 2.0 |
| Site streams, histories and the rest | 2.5 |
| The cell, three times | 0.8 |
| The proof | 0.8 |
| Siblings, beyond their messages | 0.7 |
| Parsing | 0.5 |

| Nodes | Calls | ms |
| --- | --- | --- |
| The kernel, on the loop | 1.6 | 0.8 |
| The kernel, on the loop and in vain | 7.5 | 1.2 |
| The kernel, on a thread | 6.8 | 8.5 |
| The threads beyond that: waking, turns, the watchdog, unsealed fields and other shards' chunks | | 6.5 |
| The loop's side of those | | 1.8 |
| Messages and dispatch | 10 | 7.0 |

**Only a sixth of the calls end on the event loop**, which [was meant to serve points](cold-calls.md#the-event-loop-waits-for-a-quick-disk). The others are planned there, given up, and planned again on a thread.

- Half of all calls have a chunk that is to go through the page cache, and is not in it. The loop waits only for reads that go past the cache.
- A fifth name an unsealed volume.
- A twelfth need a chunk of the neighbouring shard.

Pinning each process to a core saved the nodes a sixth and the gateways nothing. At 70 points a second each took no less, so the caches are cold at any rate that matters.

## The roofline

A call that ends on the loop takes the kernel about 0.06 ms for 1,000 fields, so 87,000 take 5 ms with their reads.
A call and its reply cost about 0.5 ms at a node and 0.3 at a gateway, and a point makes ten to nodes and six between gateways and with the client. That is 12 ms.
**So this lake's floor in Python is about 17 ms**, before anything is parsed, planned, routed or judged. With one call for each site's disks it is 11.
These are estimates from the busy VM, and so are the tables' rows that group several functions.

## What was changed

**The page cache is filled only as far as that pays.** A chunk went into the cache at its second read, on a thread. Where the cache keeps nothing, as under a large archive, that work was lost.
On a quick disk, a call that finds all its bytes in the cache now pays for one that fills it, and a cold call pays a 32nd of one. A cache that keeps its pages is still filled at once. Hard disks fill it as before.
The benchmark empties the cache five times a second and its small grid repeats chunks often, so it shows the most that this gains.

**A read keeps what it has cut.** The loop cuts the chunks of its own shards. Only unsealed fields go on to a thread, and only other shards' chunks go the long way.

**A call that needs no waiting has no task.** Reads that end on the loop and siblings' questions are answered as they arrive.

**The kernel makes, moves and deals a read's slices**, in place of about twenty calls to NumPy at each site.

## Each change by itself

The commits took turns on one lake, three times, by `benchmarks/read_cpu.py LAKE --rounds 1 --cases point --seconds 8`, at loads of 9 to 28. The figures are ms for a point.

| Each row adds to the last | Gateways | Nodes | The lake |
| --- | --- | --- | --- |
| Before (733180a9) | 15.5, 16.5, 15.8 | 22.3, 22.5, 23.6 | 38.6, 40.1, 40.1 |
| Siblings answer without a task (088b037c) | 15.0, 16.0, 15.5 | 22.5, 23.0, 24.8 | 38.4, 39.1, 39.9 |
| Fills are paid for, reads keep what they cut, and have no task (ba308584) | 15.5, 17.5, 14.0 | 18.8, 18.7, 19.4 | 33.7, 35.4, 33.7 |
| A shorter wait for several replies, a clock without a frame, and small buffers without NumPy (12b0e5a0) | 15.9, 15.2, 16.5 | 18.7, 19.9, 19.5 | 34.5, 34.4, 36.1 |
| Slices in the kernel (b4f88464) | 14.6, 14.9, 15.4 | 19.5, 19.4, 19.5 | 34.0, 35.3, 35.2 |

Only the nodes' 4 ms stand clear of the noise, and its three parts were not timed apart. The gateways were lower in each round with the second row and with the last, by about 0.5 and 1 ms. **The fourth row shows no gain.**

## Beside 238e1e2e

Commit b4f88464, in turn with it on a quiet machine of 32 vCPUs, with every answer checked:

```sh
cubelake up lake --detach --nodes 4 --tls --catalog etcd --setting scrub_rate=1000 && cubelake bench load lake --nside 32
python benchmarks/read_cpu.py lake --rounds 1 --seconds 6 --lead-in 500 --cases point small full mix unrepeated
```

| Three runs, ms of reading | 238e1e2e | b4f88464 | Ratio of medians | Aim |
| --- | --- | --- | --- | --- |
| A point | 47.9, 48.0, 48.0 | 37.2, 30.2, 33.4 | 0.70 | 0.33 |
| Its gateways | 20.5, 23.8, 23.7 | 18.1, 14.7, 15.6 | 0.66 | |
| Its nodes | 24.2, 23.2, 27.0 | 19.8, 16.8, 20.0 | 0.82 | |
| A small basin | 242, 257, 243 | 231, 200, 251 | 0.95, within the noise | 0.67 |
| A full basin | 1,274, 1,404, 1,385 | 1,218, 1,119, 1,158 | 0.84 | 0.67 |
| The mix, with 57% of its plans and 41% of its verdicts prepared | 51.0, 64.7, 66.8 | 48.4, 45.4, 40.9 | 0.70 | 0.5 |
| Its ingest and upkeep, apart | 14.7, 17.8, 15.8 | 18.3, 15.9, 17.8 | 1.13 | |
| Its total | 65.7, 82.6, 82.6 | 66.7, 61.4, 58.7 | 0.74 | |
| Points that never repeat a selection | 53.7, 55.1, 54.7 | 35.8, 39.6, 37.8 | 0.69 | 1 |
| A point, with `--nodes 1 --disks 4` | | 29.2, 35.4, 35.9 | 0.74 | |
| The mix, likewise | | 50.5, 51.2, 59.1 | 0.79 | |

**One node for four disks gained nothing**, though it takes 3 messages for 10. Its loop still reads and waits for each disk in turn.
Its mix also had median waits of 22, 158 and 808 ms, where four nodes had 19 to 23. In the last run the host kept the vCPUs waiting for 70 s in all, but not in the second, which is unexplained.
Three more runs on the busy VM did not repeat it: 24, 21 and 27 ms, in turn with 20, 22 and 41 for 733180a9.

**Wrong guesses.** We expected the nodes to fall to 13 ms and the gateways to 13. Tasks and frames looked costly in the profile, but most of their cost is that of the first code to run on cold caches, and moves to whatever runs instead.

## What is left

None of these is built. The gains are estimates from the profile.

| Idea | ms |
| --- | --- |
| A chunk in the neighbouring shard is fetched without the general gatherer. Sending the gateway to the neighbour would not do, since some chunk often lies across both | 3 |
| One submission, and one wait, for all the disks of a bundle. Their reads [overlap by now](a-loop-that-never-waits.md) | 3, with several disks |
| Unsealed fields are read past the cache, on the loop | 2 |
| Plans and routes are kept for the widest dates and only clipped, and a new step adds to their tail | 2 |
| Framing, TLS and dispatch in C | 4 |

All of them together would leave about 20 ms, or 0.4.

## Why so little of the mix was prepared

The 57% and 41% above come from runs of 120 requests, over 45 selections and six gateways that had just started. So many were a gateway's first sight of a selection.
In four rounds of 500 (`--cases mix --seconds 25 --rounds 4`), 84, 98, 100 and 100% of the plans were prepared, and 66, 90, 96 and 97% of the verdicts. A plan that is worked out again after a new step counts as prepared.

The sampler gave that working out, with first sights, 0.4 ms of a point's 21 in the gateways, and the routes 0.6. **So tails and kept routes were not built.** Together they could save about 3% of a point.

## A small basin

The lake was as above, at a load of about 70. The figures are ms of the event loops beyond their idling, from 40 basins, and include the sampler's own cost.

| Gateways | 83 |
| --- | --- |
| The loop itself, with its reads from sockets | 19 |
| Decrypting and framing | 19 |
| Encrypting and writing | 19 |
| Calls to nodes: routes, batches and joining shards | 15 |
| Opening at three sites | 7 |
| HTTP, parsing and the proof | 5 |

Two thirds go to moving about 30 MB in and 30 MB out. By `perf`, the cipher itself takes only 4 ms, and copying 7. The nodes take about 80 ms, of which their kernel's decoding and coding is 22.
The client's decoding takes 12 ms, its cipher 7 and its new pages 6. Nothing that could be prepared is worth 3 ms, so **two thirds of 238e1e2e's CPU stay out of reach** while every byte passes through one or two gateways' loops.

| Tried | Result |
| --- | --- |
| Asking TLS for its pending answers without an exception, after each slice | Kept. The sampler had given it 1.5 ms, which is too little to time |
| Splitting a read by shard only for the stripes in which it spans two | Dropped. On one site of 24 disks it made 49.8 calls for 49.4 |
| [Cold batches begin their reads on the loop](cost-of-a-point/batches-on-the-loop.patch), as points do | Dropped. Nodes took 82, 77 and 74 ms, in turn with 93, 83 and 79. But batches would go round the disk's fair queue, and the median wait was longer each time: 54, 65 and 705 ms, for 53, 58 and 116 |
