# Going round a slow node, but not a busy site

## The problem

On 14 virtual machines with disks of 2,000 operations a second, the mix at 100,000 an hour had a p99 of 1.9, 23 and 36 s, with every disk at its limit.
With hedging turned off it was 0.29, 1.4 and 3.4 s, and the disks were at a third. One whole field was refused after 12 s, with every node healthy.

Hedging came from copies, where a second read costs one read. A rebuild makes each of ten nodes do all that the slow one would have done.
So it helps only if that node is ill. If the node is merely busy, the other ten become as busy.

## What changed

| Before | Now |
| --- | --- |
| A rebuild cost one hedge, so a budget of a tenth doubled the load | It costs ten |
| A refused hedge asked again at the same pace, and earned a little each time | It waits twice as long each time |
| One read that took seven times too long marked a node slow, and going round it had no budget | It takes three late calls, one after another. One node at most is gone round, and none if three are late |
| Between nodes, the delay was fixed: 30 ms, and 0.1 ms a range | It follows the p90 of that node's calls |
| All shards of a whole field could be rebuilt at once | Only the last few, once they have taken twice as long as the others |
| A call timed out after 10 s, whatever its ranges | Each range adds 3 ms |

Comparing each node with the site's median was the first idea. Parity holders and idle nodes serve nothing, so the median says that all is well.

## Measured

`benchmarks/degraded.py --days 4080 --seconds 12`, last at 39d526e: 16,320 fields of nside 64 on 14 nodes of one busy machine, warm, one request at a time.
A slow node is stopped for 200 ms in every 205. The p50 and p99 in ms, from the moment of the fault:

| | Point | 125 cells | 1,000 cells |
| --- | --- | --- | --- |
| Healthy | 5, 10 | 12, 26 | 48, 155 |
| Slow, if any call within its limit clears a node's record | 7, 74 | 18, 234 | 99, 600 |
| **Slow, if only a quick call halves it** | **6, 19** | **13, 55** | **62, 179** |
| Paused | 6, 19 | 14, 54 | 66, 171 |
| Dead | 5, 15 | 12, 43 | 48, 103 |

Each box was read under 100 times, so its p99 is nearly its worst.

## Left

- A dead node's reads cost ten times the disk operations. On those machines that took a point's p99 from 0.12 to 0.44 s. Only another code would change it.
- A read that is cancelled still finishes on the disk.
- Two slow nodes are not both gone round.
