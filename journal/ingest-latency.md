# What a small step waits for

## The problem

With one writer and an acknowledgement a step, the rate is the inverse of one step's wait. Eight fields of
74 kB took 12.5 ms, and twice FDB + GribJump's rate needs about 10.

Timers around each stage, as medians on a busy 32-vCPU VM with one copy and the embedded catalog:

| Stage | ms | Of which a sync |
| --- | --- | --- |
| Receive | 0.6 | |
| Name and index the fields | 2.0 | |
| Append on the node: data, then table | 3.5 | 2 x 0.75 |
| The store decides | 1.2 | yes |
| The node witnesses | 1.7 | 0.8 |
| The store marks it shown | 1.1 | yes |
| Apply, and the receipt | 0.9 | |

Nothing dominates. Each hand-over to a thread or a process costs 0.3 to 0.8 ms, and there are seven.

## Tried

| Change | Result |
| --- | --- |
| Index in slices of 128 kB on several threads, while the rest arrives | No gain. Four alternating pairs gave 492, 727, 704 and 536 fields a second with it, and 497, 833, 649 and 616 without. Two fields in a slice took 1.45 ms, nearly what all eight took on one thread. It stays, because it lets variables that are seen for the first time be named in parallel. |
| Do not sync SQLite's mark of what is shown | 1.1 to 0.6 ms. Kept: a starting gateway shows any decided entry anyway. |
| Index a small step's known fields on the event loop, as they arrive | Kept. Two clusters taking turns, ten steps at a time: 19.4 to 17.4 ms. On four threads, each index had waited for the GIL for longer than it took. In whole runs the gain is within the noise: 507, 490 and 583 fields a second, against 509, 495 and 486. |
| Write a node's data and table, and then sync both | 2.18 to 1.85 ms for the system calls alone. Dropped: it is 2% of a step, and a power loss could leave rows without their data. |

What is left is spread thinly over the gateway, the node and the store, and the target is still missed.

## With sealing, on a quiet machine

Every figure above is from a busy machine. There the ratio is still 1.7: 516 fields a second, while earlier volumes were being sealed,
against 307. On a quiet 32-vCPU Zen 3 VM, in alternating runs, it is met. Nothing was changed for it.

| Fields a second, one copy | | | |
| --- | --- | --- | --- |
| FDB, with a flush a step | 451 | 517 | 510 |
| with GribJump's indexing added as CPU time | 289 | 324 | 313 |
| `cubelake bench ingest --steps 1095` | 752 | 647 | 694 |
| Times faster | 2.6 | 2.0 | 2.2 |

FDB took 365 steps of instant variables. The lake's time includes 0.9 s to start ecCodes. Its volume is sealed after the clock stops,
so sealing is on, but is not in the figure. A step takes 6.8 ms of the gateway's CPU, in 3,600 Python calls. The largest parts are
applying the commit (14%), naming (8%) and indexing (7%), so no single change would give a margin.

## Not tried

- Leaving SQLite's entry unsynced too, since nodes have it. Every power loss would then be a rebuild.
- One sync on the node, with the table derived from headers in the data file. It would save about 0.8 ms
  and change the stored format. A row that is synced before its data would pass for a good copy in repair.

## A wrong comparison

The first side-by-side run had FDB at 244 to 357 fields a second, and the target nearly met. One of the eight
variables is a mean with another `step`, so the peer's script flushed three times a step. With instant
variables only, FDB archived 547 to 593, and the target is missed.

Several writers, or larger steps, share these waits: a commit carries up to 64 records.
