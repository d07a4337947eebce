# One call for each machine

**A point now takes the nodes 0.69 of the released CPU, and the whole lake 0.83. The aims are missed:** those were 0.45 for a point, 0.65 and 0.5 for the basins, and four times the calls a second. Basins gained within the noise, and the calls a second not at all.

## The problem

A cold point made 24 calls to disks and 4 to their neighbours, on three sites of one machine with eight disks. The nodes spent 16.8 ms on it, of which reading, checking and cutting were 3.5. One node answered about 1,000 points a second, on one core.
A request's calls already shared a message, but each had its own task, its own hand-over to a thread, its own list of holders and its own tile. A node also tried three ways in turn: [a task outside Python](reads-without-the-gil.md), a Python thread, and a generator. Hard disks and the simulator never took the first.

A throwaway trial on the real servers had one call for each machine, and [no neighbours](zones-and-aprons.md). It took the nodes to 6.2 ms and the gateways from 18.4 to 15.4. It had no deadline, no disk queues, no deletion and no simulator.

## The design

`ReadDisks` names each disk's slices. The node cuts what it holds whole and sound, and names the rest. It needs no holders, and never waits for another machine, unless it [stands in](#rebuilds) for one.

- **Quick disks share one thread and one call of the kernel,** which submits all their reads at once and makes one tile. It holds their shards open, so a deletion meanwhile does no harm. Their queues are told afterwards what was read.
- **A hard or paced disk runs the same function on its own thread,** and takes its turns.
- **What is left goes on as a `Read` of one disk,** the only call that screens or reports a loss. If the disk is still at work on it, a ticket lets that call take the work over. So a busy disk reads nothing twice, and loses no place in its queue.
- **A shared thread that is stuck is given up.** Each of its disks is then read alone until that thread ends, or until the disk has answered a cold read in time.

The tasks, their mailbox and threads in C, the kernel's four ways of giving up, and the second way of finding unsealed fields are deleted. The simulator runs the same code.

## The options

| Option | Verdict |
| --- | --- |
| A deadline inside the kernel's wait for direct reads | Not built. It would name the late disk at once. But a hung disk also blocks in `io_submit`, in a read that fills the page cache, and in a lock, so a watch from outside is needed anyway |
| Giving up on any thread that is late | Not built. On a machine that lacks processors it would triple the work of every call. A thread counts as stuck only if it is neither running nor runnable, and has used no processor time between two looks |
| Looking twice within the deadline | Tried. On a crowded machine with one shared disk, a point sent 4.1 calls where it needed 3.7. Now the looks are a whole deadline apart |
| Hard disks in the shared call | Not built. The kernel would have to stop and resume at each turn of each disk. A hand-over costs a hundredth of a seek |
| Several replies to one call | Not built. The ticket needs nothing of the transport, and a lost one costs only a second read |
| Free-threaded Python, or reader processes | Tried in the trial. Warm calls a second: one loop 880 to 1,000, threads 2,900 to 3,500, six processes 4,900 to 5,300, threads without the GIL 4,600 to 5,000. Three libraries had no wheels for the last, and processes would have to share disk queues, deletions and open steps |
| Sending stored cubes for the client to decode | Tried in the trial. It saves the lake 1 ms of the mix's 29, but a small basin is 33 MB for 19, and the client's decoding doubles |

## Measured

A quiet machine of 32 vCPUs held three sites, each with one node of eight disks, two gateways, etcd and TLS. Reads were cold and one simulation was running. Every answer was checked.
Each run was `benchmarks/read_cpu.py LAKE --cases point small full --rounds 1 --seconds 6` and `benchmarks/node_calls.py LAKE --seconds 3`, with the versions in turn. All lakes were copies of one that 8d14093c had loaded.

Each cell has three runs, in ms of CPU for a request. A run has 120 points, 24 small basins and only 4 full ones. The host withheld 50 s of CPU in the third run of the last four rows.

| Nodes | Point | Small basin | Full basin | Calls a second |
| --- | --- | --- | --- | --- |
| 8d14093c | 20.9, 22.9, 21.2 | 108, 115, 123 | 735, 709, 688 | 859, 863, 996 |
| 509ddddb, just before this work | 19.0, 20.0, 20.8 | 117, 127, 124 | 637, 650, 771 | 932, 850, 551 |
| One call, without zones or aprons | 26.7, 28.6, 26.2 | 163, 127, 166 | 886, 796, 924 | |
| **One call, with them (efde0f72)** | **14.0, 15.4, 14.6** | **124, 98, 115** | **705, 631, 654** | **773, 892, 879** |
| That, cutting on the event loop | 10.3, 13.1, 13.8 | | | |

| Gateways | Point | Small basin | Full basin |
| --- | --- | --- | --- |
| 8d14093c | 16.9, 16.9, 17.1 | 95, 95, 102 | 601, 549, 556 |
| efde0f72 | 17.6, 16.7, 15.2 | 112, 90, 101 | 634, 575, 574 |

Gateways and nodes together, the medians are 32 ms for 38, 216 for 210, and 1,228 for 1,258. The typical wait did not change.

- **The one call alone loses.** Whatever it leaves takes a second call and the general way, which is slower than the tasks that were deleted. Zones take 12 ms off that. So a lake is slower after its upgrade until the janitor has been through its stripes. A rebuild took the general way too, until it got [calls of its own](#rebuilds).
- **The call is still received on the event loop,** and handed to a thread. The last row has no hand-over, queue or deadline, and so shows the most that reading on the receiving thread could save of a point: 1.5 ms of the lake's 32. From that we had expected too little of it, since it says nothing of the calls a second.
- **Unsealed fields are a second call of the kernel** on the same thread. Finding them took 0.79 ms with cold caches, and takes 0.47 with fewer calls of NumPy. On a crowded machine, a running simulation added 4 ms to the nodes' 10.
- Ordering a short answer's stripes by machine, in place of by disk, took a site of six nodes from 139 calls to 117 for 12 points and 12 small basins. That is one run each, and shards were being moved in the first.

## Rebuilds

**With one machine of 14 dead, a point now takes the nodes 0.69 of the CPU that it did before the one call, and a small basin 0.86.** The gateways' share did not change.

A trace of one point that needed the dead machine showed three disks standing in, and 31 calls for shards, each with a task and a thread. Two changes make that about ten calls.

- **A helper gets one `ReadRanges` for all its disks.** It runs on the shared thread, under the same watch, as one call of the kernel. What it leaves goes on as a `ReadShards` of one disk. Hard disks, checked bytes and upkeep go that way from the start.
- **One machine stands in.** The gateway covers the stripes by machine, and sends a `ReadDisks` with holders. The node cuts what it has, and gathers the rest once for all its disks.

One site had 14 nodes of four disks, 10+3 shards and TLS, on 32 vCPUs. Each run was `python -m benchmarks.rebuild_cpu lake orca-node-7`, with the versions in turn, on copies of one lake. Each cell has three runs, in ms of the nodes' CPU. They are means of 150 points or 30 basins, only some of which need the dead machine.
The storm below ran beside the runs of every row but the first.

| | Point, sound | One dead | Small basin, sound | One dead |
| --- | --- | --- | --- | --- |
| 509ddddb, before the one call | 16.7, 15.4, 18.8 | 27.7, 27.6, 28.3 | 118, 115, 126 | 289, 272, 282 |
| The one call | 8.9, 9.0, 8.7 | 29.3, 31.8, 27.8 | 100, 115, 81 | 291, 311, 297 |
| And `ReadRanges` | | 28.1, 25.1, 25.7 | | 288, 287, 280 |
| **And one stand-in (7dc314e5)** | 9.2, 9.6, 9.0 | **20.7, 19.2, 19.0** | 105, 103, 90 | **244, 260, 236** |
| That, with large replies on the ordinary connection. Not kept | | 24.5, 21.7, 20.1 | | 228, 226, 194 |

So a dead machine added 11 ms to a point before the one call, 20 ms with it, and 10 ms now. Zones had halved the sound read, which hid most of that loss in the totals.
The last row suggests that basins gain on the ordinary connection, and points lose. It would also put their decryption on the event loop, which we did not try under load.

`python -m benchmarks.storm DIR --load 0.4 --scenarios dead --seconds 9 --lead 5` ran seeds 1 to 3. No answer was wrong.

| At 40%, with one dead | The one call | 7dc314e5 |
| --- | --- | --- |
| Unanswered, % | 1.8, 1.3, 0.1 | 0, 0, 0 |
| Points' p99, s. It is 0.12 to 0.16 with none dead | 1.14, 1.90, 1.19 | 0.52, 0.62, 0.56 |
| The mean node is busy, % | 82, 72, 77 | 58, 61, 61 |

**The aim of at most twice the p99 is still missed.** A point that needs the dead machine moves 4 to 11 MB between nodes, because it rebuilds a whole chunk of each stripe from ten. No arrangement of calls removes that. [A second copy](second-copies.md) would.

**A wrong guess.** At first `ReadRanges` shared the fair queue of the node's cuts. In the simulated overload, a stand-in then took 0.6 to 0.8 s where it had taken 0.3, gateways went round about three times as often, and the scene failed. A rebuild's reads now have a queue of their own.

Stand-ins on hard disks, statistics and large areas still go disk by disk.

## What stands in the way

[Tracks](reading-on-tracks.md) have since taken the call off the event loop.

**The calls a second.** A call for 29,000 fields takes 2 ms, and the node stops at 1.8 cores. By a profile, 37% is our kernel, 32% the system and 21% the interpreter, whose caches the cutting has just emptied.
Under that load a call makes 22 futex calls and 11 context switches, and we suspected the hand-over to a thread. **But the GIL is held for 0.89 ms of processor time a call, which alone allows only 1,100 calls a second.**
A preloaded library wrapped `PyEval_SaveThread` and `PyEval_RestoreThread`, and added up each thread's CPU clock between them. That was one run of 3 s on a busy machine, at 717 calls a second, with the GIL held 64% of the time.

| Who holds it | ms a call | The wait to take it back, ms |
| --- | --- | --- |
| The thread, from waking until the kernel begins to cut | 0.26 | 2.0 |
| The thread, from then until it is idle | 0.24 | 2.9, with its idle time left out |
| The event loop, with TLS | 0.35 | 0.5 |
| The rest | 0.04 | |

The thread gives the GIL up only twice a call, so fewer hand-overs cannot give four times the calls. First profile its 0.5 ms. By the code, that includes turning the slices into parts and the parts into spans, which the kernel's binding does with the GIL.
The trial reached 2,900 to 3,500 with a thread for each connection, which takes the GIL about twice a call. That needs a pool of connections in each gateway, a fair queue for threads, and a watcher that can answer for a stuck thread. A site at 1,000,000 requests an hour asks each of 14 nodes about 80 times a second.

**Basins.** The trial halved the nodes' share by sending each 256 kB from the thread that had cut it, while it was still in the cache. Here a tile of up to 4 MB is finished first, and the event loop then encrypts it, which is a third of the node's time. That belongs with the gateways' relay, since the reply becomes a stream.

**Points.** Over half of what is left is the gateways'. Choosing and calling nodes is about 1,700 of their Python calls.
