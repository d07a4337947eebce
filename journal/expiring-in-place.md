# Letting a stripe expire in place

## The problem

Sealing and one merge write a byte into shards 2.5 times. A scaled rolling window showed 5.4 with 20 runs, and 20.7 with 100.
Each further rewrite of everything takes about 15% of the time of 700 hard disks.

A deep stripe expires over as long as it took to fill: 1.8 hours if one run has the site's 4 GB/s, 36 hours with 20 runs, and 182 with 100. There were three causes.

1. A stripe was rewritten once a quarter was dead, unless its *last* step expired within a grace of about 12 hours. The new stripe was smaller and so had less grace.
2. A run that took longer than `abandon_after` to fill a layer [passed for ended](bugs/1050-slow-runs-merged-after-every-layer.md). The first measurement had missed this, since it scaled that setting for the grace alone.
3. Whenever just whole layers were left of an expiring stripe, it passed for a shallow one, and could merge with the run's newest layers. We found this by reading, and did not measure it alone.

## The options

| Rule | Verdict |
| --- | --- |
| A longer grace | No length suits both 2 hours and 182 |
| Wait if the next *volume* ends within the grace | The prototype, with 2.55 at 20 runs. With 100 runs and one variable a lane, volumes end 5.7 hours apart and the grace is 3 |
| Compare the pace of past expiry with what is to come | Only the janitor's memory has the past, so a new janitor would rewrite everything |
| Punch holes where steps have expired | A chunk of 64 kB has cubes of all 32 layers |
| **Wait if the next *step* expires within the grace** | Chosen. It needs only the catalog |

Such a stripe takes part in no merge either. Once its steps stop expiring, the old rules apply. `cubelake seal` still frees everything.

The price is space: half of what is written while a stripe fills. For a window of 29 days that is 0.1% with one run, 2.6% with 20 and 13% with 100.

## A nearly full site

Below about 0.6% of free room, a site rewrote every stripe with any dead byte. Yet a site that is run nearly full is in balance: whole stripes end as fast as new ones come.
It must only never refuse a step while it holds dead bytes. So the threshold slides. With a quarter of that room left, about one volume a disk, no expiring stripe is taken.
With half of that quarter, those that are half dead are, and with none, all. The deadest go first, and one that is 90% dead frees nine bytes for each one copied.

A site that is too small for its window and that dead space still rewrites, and must.

## Results

`python -m benchmarks.write_path expiry`, one run each. One lane writes two deep stripes to 14 nodes, at 1/4096 of the size, and all of it expires.

| Bytes written into shards, for each one | 238e1e2e | Now | Target |
| --- | --- | --- | --- |
| 1 run | Not run | 2.44 | 2.7 |
| 20 runs | 5.45 | 2.46 | 2.7 |
| 100 runs | 20.72 | 2.49 | 2.7 |
| 20 runs, nearly full | 5.14 | 2.47 | 2.7 |

That site was nearly full throughout, with at least 0.47 of the room at which it counts as such. Less room is covered only by a test of the rule, and by the tests of full sites.
At this size the release also applies its rule for stripes under 64 MB. With fields 16 times as large it gave the same 5.4 at 20 runs.
