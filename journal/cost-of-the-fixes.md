# What the fixes cost

Each [bug's page](bugs) has its own cost in availability and formats. This is their joint cost in time, on the paths of reading and ingest.

Commits 69555ef5 and 8ffbfc4c ran in turn, three times each, on an otherwise idle VM of 32 AMD EPYC cores. The lake had three sites of six nodes, with etcd.

```sh
cubelake up lake --detach --nodes 6 --catalog etcd
cubelake bench load lake --years 10
cubelake bench once lake --runs 30 --seed 1 --class point --class full --lead-in 100
cubelake bench ingest lake --steps 300    # on a new lake
```

| Median of three, and range | 69555ef5 | 8ffbfc4c |
| --- | --- | --- |
| A cold point, ms | 15.9 (14.4-17.1) | 16.4 (15.7-17.6) |
| A cold basin, ms | 74 (74-74) | 73 (70-81) |
| A step's acknowledgement, p50, ms | 22.1 (19.6-23.5) | 23.5 (18.5-25.3) |
| Its p99, ms | 64 (50-65) | 63 (58-67) |
| Loading 2 GB, s | 35 (34-37) | 37 (34-38) |

The ranges overlap, and a cost of a tenth would not show. In two earlier comparisons, with 2e74c8b0 and 40ac2836, the p99 of an acknowledgement was 8 ms longer.
One run of the new commit ended with 3.0 bytes stored for each byte, and the five others with 2.0. We did not look why: three is what unsealed copies take.

Not timed: a run that is written at several sites at once, whose uploads now each wait for an entry at the others, shapes on regional grids, and the fixes after that commit.
Without servers, merging a moved run of 3,000 steps for a subscriber took 0.73 s of CPU, against 0.30 s, in one run.

## The explicit rules

Commits 238e1e2e and 7da9fb8a ran the same commands in turn, with SQLite and `--years 5`. Other work shared the VM's host: its cores waited 1 to 303 s in a run.

| Each run | 238e1e2e | 7da9fb8a |
| --- | --- | --- |
| Seconds that the cores waited | 1, 303, 135 | 52, 196, 86 |
| A cold point, ms | 14.9, 31.2, 21.3 | 18.0, 21.4, 20.1 |
| A cold basin, ms | 43, 66, 61 | 92, 71, 61 |
| A step's acknowledgement, p50, ms | 14.2, 25.0, 21.4 | 28.2, 21.3, 21.4 |
| Its p99, ms | 45, 75, 73 | 85, 67, 63 |
| The first point after that ingest, ms | 14, 24, 32 | 48, 34, 47 |

The noise would hide a cost of a third. Only the last row's ranges do not overlap, and each of its figures is one request. We did not look why.
Not timed: the later fixes for mixed steps and for stored NaN references, which adds reads at upgraded sites.
