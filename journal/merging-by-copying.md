# Merging by copying

## The problem

[Cubes](cubes.md) are sealed at 32 steps, so that a running simulation has few unsealed fields, and then merged to 1,024. The first merge was simply
a second sealing: it restored every message, fetched it to one node, and coded it again. At true size that needs 200 GB of scratch on one node, and
doubles the CPU of ingest. Loading the benchmark took 63 s with cubes and 32 s with records.

## Options

| Option | Room on one node | Network, for each byte | Verdict |
| --- | --- | --- | --- |
| Seal again | Twice the stripe | 2.3 | What we had |
| Copy cubes into a scratch file, then cut shards from it | The stripe | 2.3 | Not built. It also writes each byte once more, which breaks the budget of 6.5 writes |
| Each data shard's node copies its own region, and one node adds parity | Its shard | 1.3 | Not built. Shards are equal byte ranges, so their edges move from stripe to stripe, and every node needs its neighbours anyway. It also ties a deep stripe to the disks of its shallow ones, and takes a protocol among 13 nodes |
| **One node makes any window of the new body on demand** | 0.1% of the stripe | 2.3 | Chosen |

The last needs the whole layout before a single cube is read, since the head comes first in every shard and parity needs the same offset of all data shards at once.
Sealing therefore keeps a note of each layer's cube lengths. From those the merge knows where every chunk will lie. To make 16 MB of a shard, it reads the 512 kB that
cover the same tiles in each of the 32 old stripes, checks each run's checksum, and interleaves the runs. The existing code that gathers ranges rebuilds whatever is lost
or damaged, so a merge needed no handling of failures of its own.

## What proves a merge

Decoding every message again would cost as much as sealing. The messages were proven when their copies went, and cubes are copied under their checksums, with each
cube's own length compared with its note. What is left to go wrong is the tables: a layer in the wrong place would still pass every checksum. So before any shard is
sent, both the old stripes and the new one are read as a request would read them: every field's digest, three cells of every field, and three cells of every plane of
block sums. A test swaps two layers and sees that refused. Another shows that three full layers, merged, are byte for byte the stripe that sealing them together gives.

## Only whole layers are copied

A layer in which some steps have expired could be copied with those rows unlisted. But then keeping one step in 24 would free nothing, and nothing would show it.
So a volume that has partly expired is sealed again alone, and merges again later. I first had the builder leave out such volumes and report which it took. That
can loop, when the janitor has not yet learnt what has expired. Now the builder refuses, and the janitor's usual rule for failures takes over.

Writing this showed an older fault: a volume whose merge had failed once, for a passing reason, was never merged again until the janitor restarted.

A deep stripe of a rolling window expires over 1.8 hours at the mission's rate. With the old grace of one hour, every one would have been copied once more just
before its end. The grace now grows with the stripe's size.

## What it gains, and the real trial

Alone, on one machine with 64 steps of 110 MB, sealing a layer takes 3.6 CPU seconds a GB in the builder, and merging two layers took 16 to 19 s for 7.1 GB where sealing one took 35 s for half that.

The [trial with 1,024 real steps](earlier-capacity.md#one-variable-at-its-real-size) ran twice. The first run showed the short layers below, and was stopped at 750 steps. In the second, with 34 layers,
the merge did not start. Disks of 24 GB kept half for sealing, so a half-empty site counted as nearly full, and I had forbidden deepening there. The rule was needless, since a deep shard
fits into that reserve, and it is gone. The gateway was restarted with that one change.

The merge ran at 23 MB/s a shard, and cost its node 4.7 CPU seconds a GB with TLS. Those VMs pay for their network in the guest's cores. Of the 50 CPU seconds a GB over the whole trial, I did not
separate what is TLS, the tunnels and 33 minutes of heartbeats. Balancing moved 124 GB of shallow shards that were about to be merged anyway, because 34 stripes lie unevenly on 24 small disks. On
large disks a stripe is too small to matter, so I left it. With three data shards lost, their repair had made 58 to 78% after 211 s, beside the reads, when the trial was ended.

On one machine, half the CPU of saving, sealing and merging is the kernel's, and a fifth is copying from the page cache. Reading a volume's copies past the cache is the next thing to try.

## Short layers

I counted a stripe's depth in layers at first: 32 of them made it full. In the first trial with real 100 MB fields, 16 writers saturated the three nodes of a volume, nodes were
marked slow, and volumes moved on early. They averaged about 20 steps, so stripes would have stopped at 650. Depth is now counted in steps, and a sheet may have 64 layers.
Making the next volume complete the layer would also have worked, but two volumes that share a layer cannot expire apart.

## The catalog paid for shallow volumes

A lane for each variable, closed at 32 steps, makes ten times the volumes. These are 10 million fields of 256 variables, without their data, loaded three times
on a busy machine:

| Lanes | Volumes | Memory, MB | Loading, CPU s | Checkpoint, MB | Extrapolated to 100 million fields |
| --- | --- | --- | --- | --- | --- |
| 32, of 43 steps, as released | 29,184 | 39 | 0.16 to 0.26 | 0.6 | 0.4 GB |
| 256, of 32 steps | 311,296 | 200 | 0.79 to 1.05 | 4.6 | 2.0 GB |
| **64, of 32 steps** | 77,824 | 67 | 0.27 to 0.36 | 1.4 | 0.7 GB |

Sharing a lane costs a point nothing, since the merge gives each column a sheet of its own. It makes a deep stripe 410 GB, with shards of 41 GB as 10+3. Eight to a lane
would match the release's catalog, but the merge holds about 20 bytes for every chunk, and laying out 12 million of them would take a node over 1 GB. A site with a
narrower code shares less, so that a shard still fits into the room that a full disk keeps.

The complete cure would be to fuse a stripe's 32 volumes into one in the catalog when they merge, for 100,000 volumes in all. It was not built. Addresses would change under
running requests, a rescue would have to replay fusions that its checkpoint had not seen, and a volume would no longer be small enough to seal again alone.

A merge groups layers by column, and a column is a variable's place in its lane. If two jobs of one run send their variables in different orders, a variable's layers
can lie in up to four sheets of a deep stripe, and a point takes that many reads there.
