# Reading on the thread that received the call

**A point now takes the nodes 0.48 of the released CPU, where the aim is 0.4. The aim of 3,500 calls a second is missed by far.** Basins gained only once they came in [fewer calls](#basins). Sending their tiles in pieces gained nothing that we could measure, and is removed.

[A crew of readers](a-crew-of-readers.md) has since replaced tracks.

## The problem

After [the one call](one-call-a-machine.md#what-stands-in-the-way), the event loop still received each call, handed it to a thread, and encrypted the reply. A call held the GIL for 0.89 ms. A profile of cold points gave the interpreter a third of the nodes' time, and our kernel a fifth.

## The design

A **track** is a connection that carries one call at a time. A gateway makes up to 16 to a node as it needs them, and any further call takes the shared connection as before.

- **The track's thread receives the call, takes its turn, has the kernel cut, counts and replies.** It takes the GIL twice: one call of the kernel cuts, and one sends the reply and waits for the next call.
- **Threads and the event loop wait in one fair queue,** so the shared connection is no way round it.
- **A timer watches for a stuck disk.** The thread sets and stops a `timerfd`, which wakes nobody unless it rings. If the thread has stood still between two rings, a new thread takes over the track and replies that all is left.
- **Anything else goes to the event loop, while the track waits:** hard disks, disks that were stuck, stand-ins, and a disk's many unsealed fields. Those last needed a second call before.
- **A cancelled call keeps its track until its reply has come.** The thread is not listening, so the next call would otherwise wait behind it.
- **The reply is encrypted and sent without the GIL, after the turn has ended.** So a paused gateway holds no turn and no shard, and never looks like a stuck disk.

Large deposits and ranges use the same server, which replaces one with two threads a connection.
The simulator's nodes have no descriptors to hand to a thread, so they take a track's calls on the loop. They share the test for quick disks, the queue, the cut and the reply with real nodes, but not the timer. `tests/node/test_tracks.py` has that.

## The options

| Option | Verdict |
| --- | --- |
| Sending a basin's tiles in pieces of 256 kB from within the kernel's cut | Built, and [removed for no gain](#basins): [the patch](reading-on-tracks/pieces.patch), and [the gateway's side](bytes-off-the-loop.md). The kernel never waited for the socket, and what did not fit stayed in the last tile |
| Threads that take turns at reading one shared connection | Not built. It needs no pool in the gateway, but wakes a second thread for each call, and three locks round one TLS session |
| Several calls in a row on one track | Not built. A greedy analyst's calls would then stand before the fair queue |
| A watcher on the loop that ticks | Not built. By arithmetic, a tick every 20 ms costs 0.5 ms a point at 20 points a second |
| Closing a stuck thread's connection | Not built. The gateway would go round the whole machine, and not round one disk |
| One call for a machine that has both shards of a zone | Not built. With one machine a site, a point makes 3.7 calls where 3 would do |

## Measured

The lakes and commands are those of [the one call](one-call-a-machine.md#measured), with `--seconds 5` and the embedded catalog. Each version loaded its own lake, and they took turns on a quiet machine of 32 vCPUs. The cells are three runs, in ms of the nodes' CPU.

| | Point | Small basin | Full basin | Calls a second |
| --- | --- | --- | --- | --- |
| 8d14093c | 18.5, 17.5, 18.2 | 119, 105, 120 | 681, 738, 727 | 999, 984, 867 |
| Tracks (bf46069d2) | 8.7, 8.1, 10.0 | 105, 105, 122 | 657, 614, 635 | 1,060, 1,344, 987 |

The single changes were measured only on a machine with three to five times as many runnable threads as cores, in one or two runs each. They are threads' CPU clocks round each function.

| Change | Before | After |
| --- | --- | --- |
| Tracks, and packing a point's series without the GIL: ms a point | 18.3, 13.0, 14.3 | 10.4, 11.1, 11.9 |
| All disks' unsealed fields in one batch, out of turn and with six calls of NumPy: their ms a point | 2.5 | 1.15 |
| Those, and finding parts without the GIL: ms of the GIL a call | 0.89 | 0.50 |
| Replying and receiving in one call of the kernel, and fewer loops over disks: likewise | 0.50 | 0.39 |

### Basins

| On that crowded machine, ms | Small | Full |
| --- | --- | --- |
| The kernel alone, with one call a site | 26 | 158 |
| Tracks, with 27 calls for a small basin | 73, 74 | |
| With one batch a site, so 7 calls. A full basin has about 135 | 67, 60 | 508, 467 |
| That, in pieces | 64, 69 | 491, 476 |

**A wrong guess.** We had put the throwaway trial's gain for basins down to its pieces. But it also had one call for each machine, and the number of calls is what counts: a batch that ends within a sheet has that sheet planned and read again.

## What stands in the way

**A point.** The kernel alone needs 5.8 ms for 88,000 values, which is already 0.3 of the release. It reads 4.8 MB in 117 direct reads, which is a third of that. Decoding is another third, and checksums and the rows' scalings, which no cache holds, most of the rest. A call adds about 0.8 ms round it, for waking, TCP, TLS and cold Python.

**The calls a second.** A GIL that is held for 0.39 ms allows 2,560 at the most, and the last quiet run, at 0.50 ms, gave half of what that allows. We did not trace the other half. We suspect the time that a waiting thread takes to wake on an idle vCPU.
The interpreter is never warm here, since each cut passes 2 MB through the caches. The trial had about 15 lines of Python a call, on eight cores. This has about a hundred function calls, for admission, the watch and each disk's counters. Reaching 3,500 means moving those into C, or using several processes.

## Checks

`test_any_bytes_are_answered_or_end_their_track` sends garbled calls and prefixes in odd segments. It ran with 3,000 of them under the address and undefined-behaviour sanitizers, beside the tests of partial strips, damaged blocks, dropped shards and broken replies. It found no error in C. A later run was killed for its memory: a slice that named 2³⁰ fields of an absent volume had each looked up, since the change for many unsealed fields had loosened a bound. That is restored.
