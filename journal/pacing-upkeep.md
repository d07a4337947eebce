# Pacing seals and merges

## The problem

A run of 256 variables has 64 lanes, and all of them close a volume at the same step. The only limit was two jobs a disk, so on 700 disks all 64 began at once.
For a merge that is 26 TB, with 13 shards for each of 64 stripes. Nearly every disk would be saturated for about 20 minutes, and then have no merge to do for 90.
We knew this from arithmetic. No site of that size was run.

## The options

Only the last was built. The shares are of 700 hard disks at 4 GB/s, where copies and scrubbing take 21%, and seals and merges about 16% each [on average](write-cpu.md).

| Rule | Disks' time while both a seal and a merge of a whole run are under way | Verdict |
| --- | --- | --- |
| None | All | |
| At most so many jobs | Depends on how fast a job goes | A number that suits hard disks starves flash, and one too small lets the backlog grow for ever |
| Slow every job down | Any | All 64 jobs would hold their memory for the whole time |
| Begin no faster than the most that the disks could ingest, 10 GB/s | 100% | It needs no measurement, and gains nothing |
| **Begin at 1.5 times the recent rate of ingest** | 69% | Chosen |

A seal of 12.8 GB then begins every 2 s, and a merge of 410 GB every 68 s. The last lane of a run waits 135 s for its seal, which is about one step with 20 runs.
Seals and merges are paced apart, or a seal would wait 68 s behind each merge. Rewriting to free expired fields shares the same rate, except at a nearly full site.

The janitor measures ingest from the counters that nodes already report, with a half-life of ten minutes. A new janitor begins at zero, and a site may stop ingesting with a backlog.
So the rate is at least a 40th of what the disks can move, which is 3.5 GB/s on that site. A wrong rate only delays work.

A job goes to the machine with the fewest jobs among those that have its volume, since [memory](sealing-in-memory.md) is the node's and not the disk's.

## One rule fewer

Upkeep's reads of shards used to wait while a small read ran on their disk, down to 25 MB/s. Since [tracks](reading-on-tracks.md), quick disks' reads no longer told it so, and a hard disk's queue already gives upkeep an eighth. So we deleted it, without a timing of its own.
The queue now also keeps repair's quarter of a disk that is in use. We kept the site's pace: without it, all 60 machines would merge at once, and by arithmetic hold the hard disks at 70% for a quarter of an hour.

## What is not shown

`tests/gateway/sealing/test_rolling_window.py` checks the spacing. What it gains in analysts' waits was not measured.
