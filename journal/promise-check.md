# The promises are checked from outside, on a record

## The problem

Each part's tests share their author's picture of the system. The promises need a judge that does
not: one that knows only what clients sent and got back, and that can later be pointed at separate
machines.

## Choices

| Question | Choice | Why |
| --- | --- | --- |
| Judge while running, or afterwards? | Afterwards, from files | A read can race a write whose outcome is learnt later. A wrong rule can be corrected and the same record judged again. |
| A general linearizability checker? | No: intervals for each step | A stream has one writer and its steps never change, so "sent", "visible" and "kept until" decide every answer. |
| Who knows the expiry? | The judge | It takes the lifetimes asked for and the receipts, and checks each against the other. |
| Are there three copies, and is space freed? | A census of whole GRIB messages on each disk | The status once said 0 missing copies and 0 repairs waiting while 14 fields had two copies. |
| Subscribers | The Python client and bare HTTP | The client drops repeated events, so it hides the planted bug that repeats one. |
| Clock skew | A 40-line preloaded library | Under Debian 12's libfaketime, with monotonic time left alone, Python 3.11's `time.sleep` failed with EINVAL. |
| Cuts inside a site | nftables, with a group id for each process | All processes share 127.0.0.1, and etcd's traffic must be cut too. The test machine's kernel has no netem. |

## What it found in the lake

| Finding | How it showed | Fixed in |
| --- | --- | --- |
| Aborted and abandoned steps stayed on disk for an hour, whatever `abandon_after` said, because only then did an idle volume close. | With no process harmed, 15 dead messages were still there two minutes after the end. | b5d24a9 |
| Repair stopped for good at a site once one of its gateways restarted after a node was added at another site. Its config then differed from its sibling's. | Seed 11: a drain hung with 23 volumes, and 23 damaged volumes were never mended. | b5d24a9 |
| With two sites silent, keys that one had saved after the cut were listed as unreachable at the other only, from a stale summary. | Seed 21: once in 54,000 requests. | 302c5bd |

No run showed a wrong value, a lost or half step, or a repeated or skipped event.

## Where the check itself was wrong

All four showed in the first two runs.

| Mistake | Now |
| --- | --- |
| A request refused because site A was silent counted as denying site B's steps. | A step is denied only by an `absent` entry that covers it. An answer that leaves it out still fails, unless its own site is named. |
| Conflicting bytes were sometimes on another grid. The grid is part of the key, so they were a new field, and the lake was right to save them. | A decoy keeps its key's grid, and may change the packing. |
| It allowed a node 1 MiB of overhead, a guess. An almost empty node holds 12 MB: 8 MiB of ballast for a full disk, and its journal. | 16 MiB. The rule that no message of a dead stream may stay is unchanged. |
| A one-message ingest was split into two files, and the empty one was rightly refused. | No file is empty. |

## What it cannot see

Space is freed by the page and the volume, so the census holds only streams with no live step to leaving
nothing. A slow reader's snapshot is judged only when no fault is within 20 seconds, since a restarted
request may rightly find its steps expired. Long runs have few such moments, so there slow readers mostly
test that values stay right.
