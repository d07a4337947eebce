# The cost of a point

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
