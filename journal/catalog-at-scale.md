# A catalog of 100 million fields

## The problem

Every gateway folds the catalog into memory, and the first layout had met only small ones. Two
catalogs were built from real records, as entries without their data: 1,000 climate streams of 100
variables, and 1,000 runs of a forecast with 10,000 variables. With fields of 100 MB, each has
320,000 volumes. All times are from a shared and very busy 32-vCPU AMD EPYC VM, loading in one
process. [Capacity](../docs/capacity.md) has the figures of real gateways.

| | Climate, before | after | Forecast, before: only 100 runs | after: all 1,000 |
| --- | --- | --- | --- | --- |
| Peak memory of loading | 1,040 MB | 500 MB | 1,670 MB | 290 MB |
| Time to load | 3.6 s | 3.1 s | 6.2 s | 1.5 s |
| A checkpoint holds the event loop | 330 ms | 15 ms | 2,650 ms | 11 ms |
| A checkpoint's size | 13.6 MB | 8.0 MB | 47 MB | 5.6 MB |
| A full garbage collection | 680 ms | 260 ms | 240 ms | 110 ms |
| Planning 80,000 fields of one stream | 0.5 ms | 1.0 ms | 490 ms | 23 ms |

Planning in the climate shape was never the trouble. The forecast shape was: each variable kept its
own runs in each stream, and a step of 1 TB fills its volumes at once, so the catalog had become a
record for each field.

## Tracks and rosters

Variables that are written together have the same runs, but for the column. They now share a
*track*, and a stream's *roster* gives each variable its track and column. A track splits when its
variables part ways, so the worst case is the old layout. Equal rosters are one object, in memory
and in the checkpoint. The writer helps: a lane keeps its columns from one volume to the next, and
changes volume between steps.

Two layouts were weighed and not built. One table of 32-bit runs for each stream is still a row a
field for the forecast. Blocks of variables by steps are compact, but with mixed cadences their
expired remains never merge, so a rolling stream would grow for ever.

## Checkpoints without a stall

Encoding the tables in one call holds the GIL, so a thread alone does not help. Forking a process of
over 600 MB took 17 to 21 ms, with all the hazards of a fork among threads. Instead volumes and
variables are frozen, and a stream's members are replaced and never changed, so a shallow copy is a
snapshot, for about the same time. A thread packs it in sections of a few hundred items. Loading by
sections also lets repeated texts be shared as they come.

A checkpoint is also due once the log would take a second to replay, since a count of entries says
little about a gateway's start. The loaded catalog is hidden from the collector with `gc.freeze`.
The first code did that before the catalog had loaded, to no effect.

## A gateway's start

It took 8 s, and once 10.8, although loading the checkpoint took 3 s in a process of its own. A
timeline showed why: 1.5 s of imports, 3.5 s mostly of TLS handshakes with 100 nodes, and then a load
that took 6 s beside the heartbeats. These trials were on six busy cores, two or three times each.

| Change | Ready after |
| --- | --- |
| None | 11.2 to 11.8 s |
| The index built key by key, equal spans shared, and the checkpoint asked for without waiting for the nodes | 9.4 to 10.9 s |
| Fetch first, then load while the nodes are dialled | 10.7 and 14.1 s |
| Load first, with the collector off, and only then dial (chosen) | 6.7 to 8.3 s |
| The same, dialling only each node's heartbeat connection | 4.3 to 5.8 s |

Overlapping was the wrong guess: handshakes release the GIL, but each takes it back many times. The
last row was not kept, since it only moves 400 handshakes into the first requests. A columnar
checkpoint could save at most the 2 s that loading still takes, and was not worth a new format.

On an idle VM, in three alternating runs of two starts each, the release took 6.7 to 10.5 s and 617 MB,
and this 5.3 to 6.5 s and 562 MB.

## Upkeep

The janitor first looked at every open volume on each heartbeat, and at all of them in one go when
it took over. Pacing that sweep at 20 volumes a second made it cheap, and 4.4 hours long. It swept
because what the last janitor had left undone was known to nobody.

| Who could know | Verdict |
| --- | --- |
| The catalog, with a mark for each checked copy | A new format, an entry for each check, and a mark outlives a swapped disk. |
| The other gateways, by following the janitor's progress | A gateway that has just started knows nothing, and it is often the one that takes over. |
| The nodes, in memory (chosen) | A restart forgets, which is just when the disk may have changed. It costs one check of each volume as it closes. |

Expired steps that still take space are found from the streams, where dropped volumes have merged
into one run. With 1,000 real volumes, a take-over had nothing left to check after 50.1 to 50.2 s
before, and 0.4 to 0.8 s after, in three alternating runs.

Each node's list of volumes used to cross the network every minute. Node and gateway now each keep
an exclusive or of the volumes' hashes, and the list is fetched only when they differ. Working out all
100 digests in one turn stalled a new janitor for 260 to 320 ms, so they go one at a time: 55 ms.

Sites used to tell each other the variables of each stream, which for the forecast is ten million.
They now send pages of the site's variables, and each stream's numbers.

## Long plans

A request through 1,000 runs takes about 0.3 s to plan.

| Where it is planned | Worst stall | `/v1/cost` |
| --- | --- | --- |
| On the event loop | 0.27 s | 0.31 s |
| On a thread, from a snapshot | 0.46 and 0.59 s, at a higher load | 0.83 s |
| On the loop, in turns of 2 ms with equal rests | 76 ms | 1.28 s |
| In turns of 8 ms with rests of 1 ms (chosen) | 77 ms | 0.56 s |

The thread was the wrong guess. The likely cause, not confirmed, is that its many short NumPy calls
drop and retake the GIL before the loop's thread wakes.

## What is left

- A node's restart has all its volumes checked, since its disk may be an old one.
- A stream whose fields come in a new order after each change of gateway splits its tracks for good.
- An expired stream keeps its entry, about 50 bytes for each track, and every variable is kept for ever.
