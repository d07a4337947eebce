# Room for upkeep on a full site

## The problem

Six nodes of 60 MiB were filled, and two thirds of their fields then expired. The site stayed full for good. Expired
fields leave a stripe only when it is sealed again, which needs room first, and ingest had taken all of it.

Reading the sealer showed four more ways to stay full:

- One job without room stopped every later job of that look, also those that would have freed space.
- A stripe of over 64 MB was never rewritten for less than a quarter dead, however full the site was.
- A disk counted for a code only if it had room for the whole stripe, not for its shard. So a full site chose 1+2, which takes the most.
- A stripe could count as too narrow for the site, and be sealed again in the same code for lack of room, again and again.

## Options

Only the last was built. The others were ruled out on paper.

| Option | Why not |
| --- | --- |
| Free in place, by punching holes in shards | A stripe holds each cell's values over time together, so an expired step has no bytes of its own. Parity would have to change too |
| Keep a fixed share of the file system | A laptop whose disk is nine tenths full of other things would refuse the first field |
| Keep a fixed share of what the node has and can get | Nodes that share a file system see it shrink, and are left with stripes too large for their share |
| **Keep room for the largest stripe that the disk holds, and bound stripes by the disk's size** | |

## The rule

A node divides its free space into three parts (`node/storage/room.py`). Ingest gets the first. Repair may take the second.
The third is four times the largest stripe: the fetched fields, the body and a shard. A sealing job may leave a shard in it only
as far as the job frees bytes on that same disk, so neither repair nor a narrower code can use it up.

A stripe has at most 1/32 of a disk. From 1 TB on that is no limit, since `volume_bytes` is 32 GiB. We considered 1/16, which
keeps larger stripes on small test machines, but would hold back a quarter of such a disk.

From seven failure domains on, the part for repair is one domain's share. A smaller site has no spare domain, and narrowing
its code would take a quarter to a half of each disk. We chose to let it wait for the new disk.

## What was measured

One run each. With `capacity`, the six nodes above took 169 MiB of GRIB in 294 of 360 MiB. A minute after the expiry they used 90 MiB for 57.

On small tmpfs mounts, a third of the steps expired, mixed through every stripe. Bytes are MiB of each node.

| Site | Full | After the expiry |
| --- | --- | --- |
| 3 nodes, a mount each | 25 | 17 |
| 7 nodes, a mount each, one of them then killed | 20 to 23, and 22 to 26 once its shards were rebuilt | 15 to 20 |
| 6 nodes on one mount, at first | 23 | 21, and stuck |
| The same, in the end | 24 | 16 |

## A wrong guess

We first blamed the stuck run on the size of the reserve. It was the scratch files. Nodes on one file system all count on the same
free bytes, so some jobs failed for lack of room. Each error's traceback then kept the job's nameless files open until the next garbage
collection, about 50 MB in all. `capacity` does not count scratch, so only a really full file system showed it. A job now empties them when it ends.
