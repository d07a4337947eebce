# A running simulation's newest steps on hard disks

The page cache's part in this has been replaced by [open steps in memory](open-steps-in-memory.md).

## The problem

With one simulation running, 14 disks of 150 operations a second did not hold 15,000 requests an hour. Merged data alone was served at 75,000.

A trace of every turn at the disks showed why. The six disks without a copy of the open volumes made 40 to 50 reads a second for points. The eight with one
made 100 to 120, and their turns waited 0.25 s. Up to 32 steps of each series are unsealed, and a point seeks two or three times to each. For four series that is about 200 reads,
beside 32 for all the merged years. Eight disks can do that 3.7 times a second.

Two rules made it worse. One copy served all of a volume, one read after another. And a gateway expected those 32 fields to take no time, so it hedged nearly every such call.

## Options

| Option | Would save | Why not, or why |
| --- | --- | --- |
| Seal every 8 steps, and again at 32 | Three quarters of the reads | Each byte would be written 1.3 more times, and writes are at their limit of 6.5 |
| Keep the fields' byte indexes in the node's memory | Half of the reads | The page cache already does that for a field that is often asked for. It would only have helped the benchmark, which empties the cache |
| **Share a volume's fields among its copies, and allow for seeks before hedging** | No reads, but two thirds of the wait, and the hedges | Kept |
| Write new fields through the page cache | All reads | Ingest would push everything else out, for the 252 variables of 256 that nobody follows |
| **Read a field whole once its seeks have cost as much** | All reads, after the first 75 | Kept |

The last is the rule of rent or buy. Reading 100 MB takes a hard disk as long as 75 seeks, so a field costs at most twice what the best choice would have.
It fits how the load falls. Requests that are spread over many variables are spread over many disks, and need no cache. Those that fall on a few variables fit in memory:
32 steps of 100 MB are 3.2 GB, and since a field always goes to the same copy, each of its three nodes holds a third.

## Measured

[points.py](newest-steps/points.py) asks for new places in 24 unsealed steps of four variables, with real 100 MB fields, and checks every value. The site had 14 nodes on VMs, whose disks were held
to 150 operations and 200 MB a second, with `disk_operations` set. Each row is one run, on d38b8de with that change unless stated, and began with empty caches. Figures are the range of the medians of 15 s spans, in seconds.

| | 10,000 an hour | 25,000 | 50,000 |
| --- | --- | --- | --- |
| Before | 2.2 to 4.4 | 6 to 22, and growing | |
| Copies share, and hedges wait | 0.13 to 0.20 | 1.4 to 2.3 | 5 to 14, and growing |
| Also, popular fields are read whole | | 3.2 for 15 s, and then 0.022 | 0.022 to 0.027 |
| The same on 61c8bfe, for 105 s at the higher rate | | 5.4 and 2.0 in its only 30 s | 0.022 to 0.051 |

The first 15 s are the price of starting cold with 96 fields at once. A running simulation adds them one step at a time.

## What went wrong

- **The slowest points still take up to 1.9 s**, even when the median is 22 ms. After the last run, 95% of one node's share was cached, and those machines' kernel drops idle pages.
  We first blamed our own test for a cached part, which asked for its last byte each time and so kept just that page. It now asks for a random byte, but the last row shows no gain from that.
- **200,000 an hour could not be tried.** The script is one analyst, and a sixth of its requests met that analyst's limit.
- **The small layout cannot show the gain.** Its fields are 98 kB, and it empties the cache five times a second. The rule multiplies a field's size by `piece_scale`, so it does not fire earlier there than it would at true size.
  With no page cache at all, the mix with one running simulation now holds 15,000 requests an hour, at a median of 0.06 s and a p99 of 0.8, where two thirds went unanswered.
  At 25,000 the p99 is 4.3 s. That gain includes reading all of a call's fields in rounds.
