# What the fixes cost

Each [bug's page](bugs) has its own cost in availability and formats. This is their joint cost in time, on the paths of reading and ingest.

Commits 69555ef5 and 40ac2836 ran in turn, three times each, on an otherwise idle VM of 32 AMD EPYC cores. The lake had three sites of six nodes, with etcd.

```sh
cubelake up lake --detach --nodes 6 --catalog etcd
cubelake bench load lake --years 10
cubelake bench once lake --runs 30 --seed 1 --class point --class full --lead-in 100
cubelake bench ingest lake --steps 300    # on a new lake
```

| Median of three, and range | 69555ef5 | 40ac2836 |
| --- | --- | --- |
| A cold point, ms | 15.7 (15.7-16.4) | 15.4 (14.7-19.6) |
| A cold basin, ms | 74 (67-79) | 77 (74-77) |
| A step's acknowledgement, p50, ms | 20.2 (19.7-23.3) | 20.7 (20.1-25.5) |
| Its p99, ms | 55 (55-61) | 63 (50-63) |
| Loading 2 GB, s | 34 (34-36) | 36 (34-47) |

Only the p99 of an acknowledgement lies outside the old range, as it did in an earlier comparison with 2e74c8b0, at 78 against 70 ms. The host's other tenants slowed one run of the new commit, and a cost of a tenth would not show.

Not timed: a run that is written at several sites at once, whose uploads now each wait for an entry at the others, shapes on regional grids, and the fixes after that commit, such as those for lost fields.
Without servers, merging a moved run of 3,000 steps for a subscriber took 0.73 s of CPU, against 0.30 s, in one run.
