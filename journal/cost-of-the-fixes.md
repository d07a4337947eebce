# What the fixes cost

Each [bug's page](bugs) has its own cost in availability and formats. This is their joint cost in time, on the paths of reading and ingest.

Commits 69555ef5 and 2e74c8b0 ran in turn, three times each, on an otherwise idle VM of 32 AMD EPYC cores. The lake had three sites of six nodes, with etcd.

```sh
cubelake up lake --detach --nodes 6 --catalog etcd
cubelake bench load lake --years 10
cubelake bench once lake --runs 30 --seed 1 --class point --class full --lead-in 100
cubelake bench ingest lake --steps 300    # on a new lake
```

| Median of three, and range | 69555ef5 | 2e74c8b0 |
| --- | --- | --- |
| A cold point, ms | 21.1 (21.0-21.2) | 21.2 (17.4-25.1) |
| A cold basin, ms | 87 (84-96) | 90 (78-110) |
| A step's acknowledgement, p50, ms | 27.1 (27.0-27.2) | 27.0 (20.4-28.8) |
| Its p99, ms | 70 (65-73) | 78 (74-84) |
| Loading 2 GB, s | 33.7 (25.4-35.7) | 31.7 (31.1-39.2) |
| `lake.ingest` of one file of 156 MB, s | 2.5 (2.5-2.7) | 2.2 (1.7-2.6) |

Only the p99 of an acknowledgement lies outside the old range. The host's other tenants made the runs noisy, so a cost of a tenth would not show.

Not timed: a run that is written at several sites at once, whose uploads now each wait for an entry at the others, and the later fixes of listings, snapshots and corrections.
Without servers, merging a moved run of 3,000 steps for a subscriber took 0.73 s of CPU, against 0.30 s, in one run.
