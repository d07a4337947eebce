# A node's memory

## The problem

On [14 machines](separate-machines.md#lost-nodes), nodes grew to 900 MB while they resealed after losing four, and ran out.
We suspected the 512 MB of idle buffers, or that sealing, repair and rebuilding each had a budget of their own. It was neither.

`benchmarks/node_memory.py` repeats it on one machine: 14 nodes with TLS on four cores, 1.6 GB in stripes of 24 MB, and 30,000 requests an hour.
One node is lost, and then three more. Each row is one run. The first two were by an earlier form of the script, with one gateway.

| The largest node, MB | Loading | One lost | Three more | 8 s later | Nodes' CPU, s |
| --- | --- | --- | --- | --- | --- |
| As it was | 346 | 488 | 753 | 753 | 100 |
| `MALLOC_ARENA_MAX=1` | 224 | 336 | 301 | 301 | 85 |
| **One heap, and the queues below** | 242 | 250 | **290** | | |

The clue was that nothing came back when the work ended, though idle buffers go after 5 s. A repair's buffers are 4 MB, so they come from `malloc`.
Each bulk connection has threads of its own, about 100 in all, and glibc gives threads up to eight heaps a core. We had told it to keep
128 MB free in a heap, to save page faults. So every heap kept the most that it had ever held.

| Option | Verdict |
| --- | --- |
| Let `malloc` give memory back, as by default | Not tried again: the faults were why it was tuned |
| Send buffers from 1 MB up through our own recycler | Not built. It misses what C, NumPy and `bytes` allocate |
| **One heap for all threads** | One line. Most allocation happens under the GIL anyway |

Under the mix at 200,000 an hour, in three alternating runs, nodes took 7.9, 7.5 and 7.9 ms a request before, and 8.7, 7.7 and 7.7 after.
The client, which did not change, moved as much. It was not tried on more than four cores.

## With 100 MB fields

Two things grew with the number of readers. Gathering a whole field holds three times its size, and rebuilding a range holds ten.
Each now has a queue, which lets another start while less than 128 MiB is under way. Points never wait in the first, and share the second fairly with bulk reads.

One budget for everything would be easier to state. But a build lasts minutes and calls on other nodes, which would need their budgets, so two could wait for each other.

| At most, in GB | | Held by |
| --- | --- | --- |
| The process | 0.1 | |
| Two builds of 32 GB, with idle buffers | 1.4 | The gateway gives a node two. One took 0.79 in all, with the slabs of such a volume forced on 24 fields |
| Fields on their way in | 1.1 | Permits wait |
| Gathering | 0.7 | Its queue |
| Rebuilding for readers | 0.5 | Its queue |
| Repair | 0.2 | Three batches |
| **The sum** | **4** | And the heads of its shards |

The sum is arithmetic. With `--large`, 12 writers and 8 analysts who download whole fields, the largest node took 1.1, 1.1 and 1.2 GB
through the same losses.

Two things have no limit at the node. Copies of other nodes' incoming fields do not wait, since two nodes might wait for each other; they
grow with the writers of one node's volumes. Nor do replies of unsealed fields, of which each gateway asks for four at a time.

## An hour of rolling ingest and reads

Commit d38b8de ran `cubelake bench mix --rate 40000 --seconds 3600 --ingest 40` in the true-size layout, with ten years at nside 32, TLS, etcd and three sites of four nodes, on one VM of eight cores.
It answered 39,805 requests and saved 55,739 steps, with no miss. These are MB of anonymous memory, as the mean of each kind of process and the largest.

| Minute | 1 | 10 | 20 | 30 | 40 | 50 | 60 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Gateways | 98, 126 | 141, 161 | 143, 162 | 140, 156 | 152, 168 | 168, 186 | 168, 190 |
| Nodes | 72, 94 | 83, 113 | 84, 112 | 83, 101 | 87, 118 | 89, 126 | 88, 114 |
| etcd | 31, 41 | 45, 52 | 46, 53 | 47, 54 | 48, 54 | 49, 55 | 49, 55 |

Nodes and etcd level off. Gateways swing by 20 MB from minute to minute, and gained about 20 more in the last 50 minutes. The archive that was asked for grew by half meanwhile, and the catalog remembers
each expired step for a time, so that may be no leak. An hour cannot tell.

## One sum for the machine

The manual said 12 GB for a node of several disks. But sealing took half of the machine beyond 8 GiB, and shards' tables a quarter of the whole machine, for each node on it and whatever its control group allowed.
On 64 GiB the limits came to 52. `node/budgets.py` now divides what lies beyond 8 GiB: half for sealing, and a quarter each for [open steps](open-steps-in-memory.md) and the tables.
Of the 8 GiB, 6.3 are limits in the code, and the rest is an allowance. The sum is still arithmetic: no node was driven to all its limits at once.
