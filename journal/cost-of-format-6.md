# What the fixes of format 6 cost

The fixes changed how an upload is judged, how expiry is given and how disks are chosen, so reading and ingest were timed beside 0.4.

## Speed

00f00b94 and 24ade4a6 ran in turn, three times each, on an otherwise idle virtual machine with 32 cores of an AMD EPYC.

```sh
cubelake up a --detach --nodes 6 && cubelake bench ingest a --steps 300 && cubelake down a
cubelake up b --detach --nodes 6 && cubelake bench load b --years 2
cubelake bench once b --runs 20 --seed 1 --class point --class full --lead-in 30
```

| Each run | 00f00b94 | 24ade4a6 | Ratio of the medians |
| --- | --- | --- | --- |
| Fields ingested a second | 269, 393, 330 | 316, 380, 351 | 1.07 |
| A step's acknowledgement, p50 in ms | 22.5, 17.4, 22.0 | 21.5, 18.3, 20.0 | 0.91 |
| The lake's CPU for a field, ms | 5.9, 3.9, 4.4 | 5.1, 4.2, 4.1 | 0.95 |
| A cold point, ms | 16.4, 13.4, 13.7 | 16.5, 14.5, 12.0 | 1.06 |
| The lake's CPU for it, ms | 36.0, 28.5, 26.2 | 38.1, 32.2, 28.7 | 1.13 |
| A cold basin, ms | 36.3, 31.2, 27.0 | 35.7, 33.7, 29.4 | 1.08 |
| The lake's CPU for it, ms | 110, 99, 86 | 104, 115, 94 | 1.04 |

Every new median lies within the old range. But a point took 2 to 4 ms more CPU in each pair, which may be a real cost.

The same was run again after the fixes of requests, subscribers and load.

| Each run | 00f00b94 | 3351e69c | Ratio of the medians |
| --- | --- | --- | --- |
| Fields ingested a second | 322, 379, 325 | 329, 387, 302 | 1.01 |
| A step's acknowledgement, p50 in ms | 21.1, 18.0, 21.8 | 21.3, 17.7, 22.2 | 1.01 |
| The same, p99 | 66, 68, 68 | 62, 61, 100 | 0.92 |
| The lake's CPU for a field, ms | 5.5, 4.1, 4.4 | 4.5, 4.2, 4.5 | 1.02 |
| A cold point, ms | 13.3, 15.6, 15.9 | 17.2, 14.6, 16.7 | 1.07 |
| The lake's CPU for it, ms | 30.7, 30.1, 32.6 | 39.0, 34.9, 39.6 | 1.27 |
| A cold basin, ms | 30.9, 32.6, 31.3 | 30.5, 28.4, 28.7 | 0.92 |
| The lake's CPU for it, ms | 98, 105, 103 | 97, 90, 100 | 0.95 |

A point now costs about 8 ms more CPU, outside the old range in every run. We have not traced which fix that is due to.

It was run a third time after the last fixes. The host was busier, so all runs vary more.

| Each run | 00f00b94 | 8d80fd78 | Ratio of the medians |
| --- | --- | --- | --- |
| Fields ingested a second | 247, 393, 254 | 225, 230, 409 | 0.91 |
| A step's acknowledgement, p50 in ms | 28.2, 17.4, 28.2 | 31.5, 30.8, 16.7 | 1.09 |
| The same, p99 | 74, 63, 69 | 74, 87, 47 | 1.08 |
| The lake's CPU for a field, ms | 6.6, 3.9, 5.7 | 6.3, 6.3, 4.0 | 1.11 |
| A cold point, ms | 12.3, 22.0, 20.1 | 22.8, 14.8, 18.0 | 0.90 |
| Its disk reads | 38, 270, 268 | 273, 38, 269 | 1.00 |
| The lake's CPU for it, ms | 28.9, 41.8, 39.6 | 47.4, 32.3, 43.5 | 1.10 |
| A cold basin, ms | 26.9, 41.9, 36.9 | 39.2, 35.6, 40.4 | 1.06 |
| The lake's CPU for it, ms | 87, 122, 111 | 127, 120, 119 | 1.08 |

The disk reads show that the archive was in one of two states, on both commits. Between runs in the same state, a point takes about 12% more CPU.
The archive had two years, not the main job's 30. Uploads that replace fields, subscribers, mirrors and maintenance were not timed.

## Availability and space

- While one of a run's sites is silent, an upload that would replace a field or join another attempt's step is refused. A job that moves must call `restart`.
- One silent site makes every request that leaves out a key incomplete, and such a request waits for the slowest site.
- A cursor's `ack` waits for every site that holds the run. A forecast that is held back holds up the later ones.
- Points get up to an eighth less of a busy disk. With a node killed, their p99 was 0.43 s against 0.20 s, in [one run each](bugs/1640-a-sites-reads-stall-together.md).
- A disk that has moved and missed writes waits for its old place, if every gateway has restarted since.
- Each etcd member keeps 96 MB. Pint takes the plain install to 145 MiB, which is past the 150 MB that its check used to allow.
- After a power cut, a site waits for every disk, unless `never_restored` is set.
- A site of three nodes refuses ingest when one is full.
- Any silent source stops a mirror's `caught_up`.
- Only an admin of every site can restart an open run while a site has been silent since it began.
- Steps stay past their expiry while a correction is unconfirmed, or a site that left maintenance with `--stopped` has heard no other. Corrections of a run that was at a retired site stay until they are withdrawn.
- A site that is restored from files saves and expires nothing while another is silent. A change of owner or mode on its stopped nodes' folders looks the same.
- A closed site that lacks a takeover of format 5 keeps the lake in that format.
- `param=all` is refused for a step of which the part under another stream name has expired.
- While a known writer is silent, each numbered upload asks the other sites once more.
- Only 0.4 upgrades without a stop, and several changes to saved runs wait for the upgrade's end.
- A lake of format 2 or 3 now reaches format 5 before its disks note an era. So a known disk that has fields and notes no era needs proof only from format 6 on.
