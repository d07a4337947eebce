# A series keeps a home, which moves a node at a time

## The problem

With 100 MB fields a volume holds about 340 steps of one variable, so the main request lies in over 256
volumes. Each went to random nodes. The small grids of every earlier run hid this: there it lay in six.

The sizes of volumes and lanes became settings, and nside 32 fields were laid out as true-size ones. On three
sites of 100 nodes, a point then called 229 nodes, and the lake refused much of 200,000 requests an hour.

| Three alternating runs each, 32 vCPUs | Random (9c19f1a) | Homes (d6cb7ad) |
| --- | --- | --- |
| Calls for a point; a small basin; a full one | 228-229; 273-274; 349-350 | 16; 44-45; 121 |
| A point alone, median | 40-50 ms | 16-22 ms |
| At 50,000 an hour: point p50 / p99 | 55-77 / 178-248 ms | 18-23 / 76-105 ms |
| CPU a request there: gateways; nodes | 80-90; 296-341 ms | 33-44; 57-72 ms |
| At 200,000 an hour | 29 to 48% refused | None refused; point p99 0.15-0.30 s |

The method is in [the earlier trials](earlier-capacity.md#the-layout-of-true-size-fields). The later commit also has the
changes to reading below, and others to the verdict and the transport.

## Where a volume goes

[`placement/simulate.py`](placement/simulate.py) fills 100 equal nodes to 80% with 256,000 volumes, and writes
half as many again while the oldest expire. The moving homes, and all routing, are the gateway's own code.
One seed. Each cell gives two shapes: 1,000 streams of 8 series, 12 written at once / 10 streams of 32 series
of 800 volumes, one at a time.

| Rule | Calls for 8 series of 32 volumes | Fullest disk, over the mean | Most lanes on a node | Busiest source of a repair, over the mean |
| --- | --- | --- | --- | --- |
| Random, by free space | 45 / 45 | 1.02 / 1.02 | 14 / 9 | 1.3 / 1.3 |
| Rendezvous hash of stream and lane | 9.5 / 9.7 | 1.21 / 1.38 | 10 / 5 | 2.4 / 11.5 |
| Stay until a node is full | 9.5 / 9.6 | 1.07 / 1.38 | 12 / 6 | 2.0 / 9.8 |
| Moving home, a stay of 16 volumes | 16 / 15 | 1.01 / 1.01 | 3 / 1 | 1.8 / 1.9 |
| **The same, of 64** | 10.0 / 9.4 | 1.01 / 1.01 | 3 / 1 | 2.1 / 3.6 |
| The same, of 256 | 8.7 / 8.3 | 1.01 / 1.02 | 3 / 2 | 2.2 / 5.2 |

- 1.38 is a full disk. Both rules that never move fill some, once a stream is a large part of the site.
- Better routing alone leaves 45 calls. Stored volumes get that much, and are not moved.
- The even write load comes from choosing a joining node by its open volumes, not from the moving. Drawn at
  random, the 32 lanes of a 4 GB/s stream put about four on the busiest node.
- Hashing needs no memory, but a lane's number depends on the order in which a writer's first step arrives. The
  catalog already says where each variable was last saved, so following it needed no new record.
- Nobody counts a stay. The oldest node leaves with a chance that follows the last volume's bytes, which also
  works across restarts and a forecast's runs.

## Where a repaired copy goes

The two copies that survive keep a series together, so scattering the third costs no calls at first. It does
once all the hardware has been replaced. With a stay of 64, for the same two shapes:

| Volumes that get the same new node | Busiest target, over the mean | Calls once every node was replaced |
| --- | --- | --- |
| Each is drawn alone | 1.3 / 1.3 | 37 / 38 |
| **Those of 2,048 steps of a stream** | 1.8 / 1.9 | 19 / 20 |
| All of a stream | 3.0 / 14 | 10 / 10 |

So the last copy of a large node is back about 40% later than with scattering. Every repair used to fetch from
the first holder listed, which a home makes the same node; it now draws one.

## Which copy is read

Choosing the least busy copy for each volume spread a read on purpose: 228 calls for about 270 volumes. It is now
a greedy set cover, priced by each node's work in flight and its slowness. A node gets 50 ms of estimated work
before another copy shares it. That estimate is not scaled by the measured pace, though the series copy is far
faster: queueing raises the pace, so a busy site would make more calls. With default settings and small fields
the calls were the same as before, and the times within the noise.

## One node, many volumes

A node kept 256 volumes and segments open, of the 9,600 that it will hold, and opened them one after another. A point
from 100 volumes in one call, without the transport; medians of three alternating runs on a busy machine, in ms:

| | Before | After | By |
| --- | --- | --- | --- |
| Nothing open or cached | 95-110 | 48-72 | Announcing all headers and tables to the disk first |
| 700 volumes in turn | 23-36 | 2.8-3.2 | Bounding what is open by memory, up to 8,192 |
| Two fields of each, by the byte index | 14 | 1.4-2.7 | One extraction for 64 volumes |
| The same 100 again | 1.1-2.6 | 1.9-2.7 | Slower, by the look for closed files |

## Planning

Compressed sizes differ, so variables in lanes of their own change volume at different steps, and shared no
planning: it was a quarter of the gateway's event loop. The steps chosen are now kept apart from the pieces that
hold them, and short streams are checked against the request all at once. With the quicker verdict and a cheaper sort
in the client, in three alternating runs on a busy machine:

| A point, to arrays | Before | After |
| --- | --- | --- |
| 1,000 dates ingested in reverse, a call each | 140-236 ms | 53-63 ms |
| 5,000 variables of 4 steps | 438-608 ms | 315-515 ms |

The second is still slow. Over half of it is the client making an object for each series, and four steps get no series
copy.

## Wrong at first

- The first runs at 100 nodes had a p99 near 2 s under both rules. The benchmark was listing the cluster's
  processes after its start time had come.

## Left open

- A node that is down or slow for a moment leaves its homes for good, so a rolling restart adds a few calls to each
  series that is being written. This was not measured.
- Nothing moves stored volumes, to even out disks or to gather a series.
- Repair of a true-size node was only simulated.
