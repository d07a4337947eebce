# A basin's way across the long links

## The problem

Over real TCP (10 Gb/s, 60 ms, 0.1% loss, TLS) a full basin's median was 0.8 to 1 s, and small basins' p99 up to 0.66 s. The aims were 0.5 and 0.4 s,
at two thirds of the CPU. And the filler that opens TCP's windows [flooded a narrow link](bugs/1060-filler-floods-a-narrow-link.md).

The times at which a client got each frame, and `ss -tim` at the sending site, showed four causes.

1. **A full basin came in three or four waves,** 150 ms apart. Ten batches were asked for at a time, and relayed in order. A batch is over 1,000 packets, so most lose one, and each wave took two round trips.
2. **The filler had not opened the windows.** After 2 MiB of it, 16 connections had windows of 78 to 715 packets, where a batch needs 1,100 to 1,450. All had been filled at once, and had met each other's queue.
   A pair of gateways' first small basin took 0.38 to 0.47 s, and later ones 0.18.
3. **A packet that is lost twice waits for TCP's timer,** unless a later packet shows the loss. A small basin loses about eight, so that may befall nearly 1% of them, which is the p99.
4. By arithmetic, a small basin of a running simulation outgrows four batches of 2 MiB. The fifth is asked for a round trip later.

## The roofline

| ms | Small basin, 18 MB | Full basin, 132 MB |
| --- | --- | --- |
| The call's round trip, and one for the losses | 120 | 120 |
| Opening, and reading the first batches cold | 25 | 30 |
| A site's third on the link | 5 | 35 |
| The far two thirds through the entry gateway's loop, at 1.3 ms a MB. The client keeps pace | 15 | 115 |
| **In all** | **165** | **300** |

Only parity over packets, and so a transport of our own over UDP, would remove the second round trip.

## Streaming by credits

A call for a batch is already a credit: it gives back pressure, and a lost gateway is survived by asking again. A pushed stream would have needed both anew, and a second protocol beside the one
that older gateways speak, to save about 15 small messages a site. So the calls stayed, and what made them slow went.

- Tiles name their rows, so batches of values are relayed as they arrive (`read_ahead.py`). Downloads and reductions keep their order.
- A far site may have 64 MB on its way, over 16 connections, since Linux lets one have 4 MB. That falls back to the old 20 MB while batches take over 0.45 s.
- The entry gateway's own site reads on during the others' first round trip.
- A batch of values grows to 4 MiB, or just so far that the first four hold the answer.

Single cold full basins, one run of five or six each, on a machine with a load average of 40 to 60:

| Change | Median, ms | Calls to nodes |
| --- | --- | --- |
| The release, in four runs | 613 to 754 | |
| The new filler, and 16 connections | 639, 650 | 156 |
| Those, with batches of 4 MiB, still in order | 538 | 103 |
| Of 8 MiB, which overflow a connection's buffer | 818 | 72 |
| Of 2 MiB, as they arrive, in the wider window | 394 | |
| **Of 4 MiB, likewise** | 396 | |

The larger batch was kept for its CPU: 832 ms against 925. A small basin in two batches saved the gateways a seventh, but needs windows twice as wide. In one batch it took 380 ms.

## Filler that asks the kernel

The sender reads each connection's window from `tcp_info`, as the least of the congestion window, the peer's window and the send buffer. It sends filler in rounds until that is what the caller asked for.
Each round to a machine is twice the last. One that meets 15 ms of queue, or loses over 1%, is followed by a pause that doubles up to a minute. A window that shrinks later is opened again.

| Option | Verdict |
| --- | --- |
| None | A site's part of a first full basin takes 0.69 to 0.78 s |
| Fixed sizes, one connection after another | By arithmetic it takes 48 s, and it still fills a narrow link |
| Rounds, to windows of 1 MiB | 0.25 to 0.27 s, for 2.5 MB a connection |
| **To 2 MiB** | 0.20 to 0.21 s, which is what later ones take, for 5.5 MB |
| To 3 MiB | The same, for 9.4 MB |
| Each batch striped over all connections, with small windows | Not built. The sum of the windows must be the same, and it adds messages and a copy |

I expected a window to cost its own size in filler. But what is acknowledged while TCP mends a loss adds nothing, so wide windows are dear on a lossy link.
The price is that a wide link now carries about 115 MB for each pair of gateways when they connect, where it carried 21.

| At 100 Mb/s and 60 ms, just after a start, one run each | Release | Now |
| --- | --- | --- |
| One link's MB, by the end of 32 points | 90 | 15 |
| The first point, s | 4.9 | 0.20 |
| Small basins' median, s | 0.85 | 0.70 |
| The same beside a full basin | 2.1 | 0.97 |

## Trailers

While a large reply is not all acknowledged, an empty message follows it about every round trip and a half, up to three times.
[batches_alone.py](streaming-basins/batches_alone.py) sent one site's part of 3,600 small basins each way. TCP's timeouts went from 12 to none, and the p99.9 from 0.56 to 0.38 s.

## Short answers beside long ones

With the wider window a full basin occupies every connection. So an answer's first four batches have eight of their own, a short answer has its own turns at each site,
and all long answers' connections together read two slices in a turn of the loop.

**No gain is proven.** Beside four full basins at a time, at load averages of 67 to 119, small basins' p90 was 498, 624 and 423 ms without these, and 555, 549 and 472 with them.
Points' medians were 113, 140 and 114, and then 112, 127 and 100. It was kept since each removes a queue that the wider window had lengthened.

## The result

Commit e80656de alternated with the release, 238e1e2e, on an otherwise idle 32-vCPU VM, with two gateways a site. It has other people's changes too.

```sh
NSIDE=32 LEAD=32 MIX="--lead-in 200" benchmarks/long_links/trial.sh lake 50000:60 500000:25
```

| 50,000 an hour, seconds in each of three runs | Release | Now | Aim |
| --- | --- | --- | --- |
| Points' p99 | 0.182, 0.145, 0.146 | 0.152, 0.136, 0.153 | 0.15 |
| Small basins' median | 0.218, 0.208, 0.201 | 0.197, 0.192, 0.200 | |
| Their slowest | 0.53, 0.33, 0.36 | **0.48**, 0.25, **0.52** | |
| Their pooled p99 (of 204 and 226) | 0.40 | 0.33 | 0.4 |
| Those over 0.27 s | 29 | 6 | |
| Full basins' median | 0.83, 0.78, 0.77 | **0.52**, **0.54**, **0.58** | 0.5 |
| Their slowest (of 25 and 18 in all) | 0.96, 0.91, 0.91 | 0.71, 0.71, 0.61 | 1 |

That commit lacked the later trailers, opened most windows to only 1 MiB, and [could stop sending filler](bugs/1061-filler-ends-after-a-close.md). Those may explain the two slow small basins, which had
no full one beside them, and 55 ms of the full ones. The mix was not timed again.

**500,000 an hour overloaded that lake** in all three runs. The gateways took 35 to 39 ms a request, which is 85% of six event loops, and the nodes 60.
It refused 1 to 9% of the points, and 11 to 42% of the small basins. The release was not run at that rate.

## CPU: the aim is missed

| Gateways and nodes, ms less their idling; side by side, three rounds | Release | 1b1e8f7c |
| --- | --- | --- |
| Small basin | 190, 178, 152 | 180, 146, 166 |
| Full basin | 845, 887, 1,054 | 865, 788, 867 |

That is about nine tenths, and within this machine's noise. I had expected the cost to be by the call, but halving a full basin's calls saved only a fifth.
Reading and cutting take the nodes 230 to 245 ms at any size of batch. The gateways spend 33% in the interpreter, idling included, 27% in the system, 19% in libc, mostly copying, and 13% in OpenSSL.
Two thirds would need fewer passes through the cipher, and so records that a gateway relays unopened.

The client spends a third of its CPU on clearing the 700 MB of a full basin's new pages, and a tenth on decoding. On a VM that gives free memory back to its host, its CPU rose from 0.3 to 1.7 s
after a pause. Eight threads in place of four did not help: medians of 390 and 608 ms, against 628 and 582.

## A node's threads: left as they are

A point's sealed read is [already made by the loop that receives it](cold-calls.md#the-event-loop-waits-for-a-quick-disk), if the disk answers within 5 ms. Six in ten went that way on a moderately busy disk.
On a disk that others kept at 40 ms a call, under one in ten did, as it should be. There, with a running simulation, waking threads was 7% of the nodes' time in the system, and reading through the page cache 23%.

What still goes to a thread may block: a slow disk, or an unsealed volume, whose lock is held across reads. Only a receiving thread for each disk would spare that hand-off, and it would undo one call a machine,
which gains more. Cutting cached unsealed fields on the loop is possible, with a way to look a volume up that never waits. It was not built.
