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

## Upkeep

The janitor looked at every open volume on each heartbeat, and at all of them in one go when it took
over. It now follows what changed, and its work lists are paced. With the take-over's sweeps at 100
volumes a second each, that gateway used 28% of a core against another's 10%, and would have for an
hour, so they run at 20. The case that cannot wait, a node with an empty disk, shows in that node's
list of volumes and goes first.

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

- A gateway's start is close to its target, and passed it once.
- Judging 8,000 series takes 25 to 60 ms of CPU in one go.
- A stream whose fields come in a new order after each change of gateway splits its tracks for good.
- An expired stream keeps its entry, about 50 bytes for each track, and every variable is kept for ever.
