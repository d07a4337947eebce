# A basin's bytes, off the event loop

**The gateways' loops now spend about a third of what they did on a full basin, and make about 0.3 of the Python calls for either basin. Their CPU in all has hardly fallen,** since the same bytes pass the same ciphers.

## The problem

A full basin passes 440 MB through the gateways' ciphers, and cost them about 560 ms of CPU. All of it was on the event loops that points also wait for, 256 kB at a time. [On 63 machines](time-after-one-call.md) those loops were the bottleneck.
Of that time, 31% was the system's, 29% the interpreter's, 21% libc's, mostly copying, and only 13% OpenSSL's.

## The design

1. **Threads move long messages.** `transport/encrypted.py` gives any message of over 256 kB to a thread, which encrypts and sends it, or receives and decrypts it, in one call of C. This is below the calls and HTTP, so credits, hedges, deadlines and the simulator did not change. It serves all four legs, and downloads too.
   A thread gives the socket back after a **shift** of 0.1 s. So a stalled peer keeps no thread, a trickle shows as progress, and what the socket refused shows that a client is behind. Nothing has to be cancelled.
2. **Strips are joined without a copy.** Most basins span two shards. The join now gives excerpts of the nodes' replies, and ends a tile at about 1 MB, so the client decodes one while the next arrives.
3. **A small basin is one batch a site.** Its four batches had each called most machines. It is now read once, and crosses the link in sections over four to six connections. The order of stripes by machine is deleted.

A batch is still passed on whole or not at all. So a broken stream fails its call, and the client still checks that every row has come.

## The options

| Option | Verdict |
| --- | --- |
| One C thread that passes frames from the nodes' sockets to the client's | A throwaway trial took 0.55 of the gateways' CPU for a full basin, and 0.73 for a small one, without delay. Not built: a frame that has left cannot be hedged or asked for again, one connection cannot cross the lossy link, and the simulator would run other code |
| A pool of C threads on `epoll` | Not built. It would save the hand-overs' Python, which is 4% of the threads' time, for some 300 lines of C with lifetimes of their own |
| TLS in the kernel, with `splice` | This kernel has no TLS module |
| Receiving [a node's tiles as it cuts them](reading-on-tracks.md), all on one thread | Built, and removed: [the patch](bytes-off-the-loop/pieces.patch). In three alternations on a busy machine, a full basin took the gateways 397, 470 and 482 ms without, and 398, 434 and 515 with. The nodes took 289, 354 and 356, and then 292, 336 and 401 |
| The client places partial strips | Not built. Older clients need the join anyway, and the gateway could no longer tell that a row is whole |
| Prefetching the next record, or libc's copy without `rep movsb` | Tried. Sending 132 MB took 73 to 82 ms without the first, and 73 to 87 with it. The second changed nothing either |
| One shared read for a small basin's four batches | Not built. A batch that is asked for again must have the same rows, and a node's tile does not divide by rows |
| Batches of 8 MB in sections for long answers too | Not built. It has more hand-overs, and by the count of calls it would save the mix 0.5 ms |

## Measured

Three sites had two gateways and four nodes each, with TLS and etcd, over real TCP at 60 ms and 0.1% loss. The machine had 32 vCPUs and ran nothing else. The versions alternated, each on a lake that it had loaded. Reads were warm.

```sh
NSIDE=32 ALONE=benchmarks/long_links/basins.py benchmarks/long_links/trial.sh lake alone
```

| ms for a request alone, in each of three runs | 8d14093c | Threads and the join (9327020a) |
| --- | --- | --- |
| **Small basin.** The wait's median | 172, 165, 168 | 168, 169, 177 |
| Gateways | 103, 93, 101 | 114, 111, 123 |
| - on their loops | 101, 90, 98 | 61, 57, 61 |
| Nodes | 89, 80, 87 | 91, 90, 103 |
| - on their loops | 37, 33, 36 | 15, 14, 16 |
| **Full basin.** The wait's median | 356, 396, 382 | 356, 327, 350 |
| Gateways | 577, 525, 558 | 608, 589, 615 |
| - on their loops | 574, 522, 554 | 211, 199, 188 |
| Nodes | 560, 510, 543 | 552, 534, 572 |
| - on their loops | 226, 205, 221 | 76, 71, 73 |

The host withheld 60 s of CPU in the last run. **So the lossy link, which was the largest risk, costs no wait.**
In those runs a crowd of one analyst's clients got 5.2, 5.1 and 4.2 full basins a second from one gateway, where the release gave 3.7, 3.4 and 3.3. Small ones stayed at about 20.

**The later changes were timed only on a busy machine.** So the aims of 0.65 and 0.5 of the CPU are not shown. Nor are three times the basins a second, which needs the crowd of many analysts that the script now has, and the p99 at 500,000 an hour over these links.

One batch then took a site's calls to nodes for a small basin from 26 to 7, or to 3 where it lies in one shard. In one run each on a busy machine, the gateways' 124 ms became 97, their loops' 78 became 52, and the nodes' 81 became 63.
With pieces, the loops made 5,000 Python calls for a small basin and 23,000 for a full one. The release made 18,000 and 78,000, on a lake of one node a site.

Over the lossy links, also with pieces, 76 basins were all exact while nodes and far gateways were paused at random, and one of each was killed.

## What stands in the way

- **The bytes.** Threads take about 0.8 ms for each MB, or 350 ms of a full basin: 30% copying, 20% OpenSSL, and most of the rest TCP. That alone is 0.6 of what the release's gateways spent. Only fewer hops would remove it, such as records that are relayed unopened, or a client that calls the far site.
- **The loop's share** is no longer bytes. It is about 40 batches and 90 calls to nodes, each with its routing, turn and hedge.
- **A distant client** has one connection, whose 4 MB of buffer must cover a round trip and a loss.

## The client

A full basin costs the client about 360 ms of CPU. Four threads decode and place, of which two thirds is the system clearing 700 MB of new pages, and they keep pace.
The one thread that receives takes the other 170 ms, and sets the pace. It is a third system calls, a quarter cipher, and a sixth Python.

| Receiving 132 MB, on a busy machine; the median of 11 | ms |
| --- | --- |
| Python's `ssl`, as the client uses it | 164 |
| Without the frame of `recv_into` | 163 |
| Through a `MemoryBIO`, 256 kB at a time | 141. In another three runs it was level |
| The servers' sessions | 96 |

**None was taken.** Only the last gains much, and it would give clients a second TLS library, with its own checks of certificates, which a light install lacks.
Joined tiles end at about 1 MB, so that the larger batch leaves no more to decode after the last byte.

Several connections for one answer would divide that thread's time, and help a distant client more. But a site's result may be replaced during an answer, so they need a barrier that one connection gives for free.

## Fuzzing

New C reads two things that come from a socket: TLS records, which it hands to OpenSSL, and tiles to be joined.
Under the address and undefined-behaviour sanitizers, 2,400 damaged streams and 12,000 damaged sets of tiles found nothing. [The kernel's page](../docs/kernel.md#checking-it-under-sanitizers) has the command.

## Wrong guesses

- We expected threads to save CPU as well. By themselves they cost a tenth more, in wake-ups.
- OpenSSL took a buffer from the heap for each record, and all threads share one heap. Its lock made over a quarter of the entry gateway's futex calls. A connection now keeps its buffers once it has had a long message.
- The crowd above was one analyst, whose own limits may have capped it. We did not trace that.
- A sampler of wall time charged a third of the loop to one `write`. That is where the woken thread or process takes the core.
