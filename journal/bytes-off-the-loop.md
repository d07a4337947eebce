# A basin's bytes, off the event loop

@@HEAD

## The problem

A full basin passes 440 MB through the gateways' ciphers, and cost them about 560 ms of CPU. All of it was on the event loops that points also wait for, 256 kB at a time. [On 63 machines](time-after-one-call.md) those loops were the bottleneck.
Of that time, 31% was the system's, 29% the interpreter's, 21% libc's, mostly copying, and only 13% OpenSSL's.

## The design

1. **Threads move long messages.** `transport/encrypted.py` gives any message of over 256 kB to a thread, which encrypts and sends it, or receives and decrypts it, in one call of C. This is below the calls and HTTP, so credits, hedges, deadlines and the simulator did not change. It serves all four legs, and downloads too.
   A thread gives the socket back after a **shift** of 0.1 s. So a stalled peer keeps no thread, a trickle shows as progress, and what the socket refused shows that a client is behind. Nothing has to be cancelled.
2. **Strips are joined without a copy.** Most basins span two shards. The join now gives excerpts of the nodes' replies, and ends a tile at about 1 MB, so the client decodes one while the next arrives.
3. **A small basin is one batch a site.** Its four batches had each called most machines. It is now read once, and crosses the link in sections over four to six connections. The order of stripes by machine is deleted.
4. **A node's pieces are gathered in C.** [A node sends tiles as it cuts them](reading-on-lanes.md). One thread receives them end to end into one block, and reads only their lengths.

A batch is still passed on whole or not at all. So a broken stream fails its call, and the client still checks that every row has come.

## The options

| Option | Verdict |
| --- | --- |
| One C thread that passes frames from the nodes' sockets to the client's | A throwaway trial took 0.55 of the gateways' CPU for a full basin, and 0.73 for a small one, without delay. Not built: a frame that has left cannot be hedged or asked for again, one connection cannot cross the lossy link, and the simulator would run other code |
| A pool of C threads on `epoll` | Not built. It would save the hand-overs' Python, which is 4% of the threads' time, for some 300 lines of C with lifetimes of their own |
| TLS in the kernel, with `splice` | This kernel has no TLS module |
| The client places partial strips | Not built. Older clients need the join anyway, and the gateway could no longer tell that a row is whole |
| Prefetching the next record, or libc's copy without `rep movsb` | Tried. Sending 132 MB took 73 to 82 ms without the first, and 73 to 87 with it. The second changed nothing either |
| One shared read for a small basin's four batches | Not built. A batch that is asked for again must have the same rows, and a node's tile does not divide by rows |
| Batches of 8 MB in sections for long answers too | Not built. It has more hand-overs, and by the count of calls it would save the mix 0.5 ms |

## Measured

@@MEASURED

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
What did change is the overlap: a small basin now comes in about 18 tiles, and a full one in 80, so less is left to decode after the last byte.

Several connections for one answer would divide that thread's time, and help a distant client more. But a site's result may be replaced during an answer, so they need a barrier that one connection gives for free.

## Fuzzing

New C reads three things that come from a socket: TLS records, which it hands to OpenSSL, the prefixes of pieces, and tiles to be joined.
Under the address and undefined-behaviour sanitizers, 2,400 damaged streams, 4,800 runs of hostile prefixes and 12,000 damaged sets of tiles found nothing. [The kernel's page](../docs/kernel.md#checking-it-under-sanitizers) has the command.

## Wrong guesses

- We expected threads to save CPU as well. By themselves they cost a tenth more, in wake-ups.
- OpenSSL took a buffer from the heap for each record, and all threads share one heap. Its lock made over a quarter of the entry gateway's futex calls. A connection now keeps its buffers once it has had a long message.
- The first crowd was one analyst, so it measured that analyst's share: 20 small basins a second, before and after.
- A sampler of wall time charged a third of the loop to one `write`. That is where the woken thread or process takes the core.
