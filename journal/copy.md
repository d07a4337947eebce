# Copying a run between sites

## The problem

To keep a run that was about to expire, a user had to download it and ingest it again. That went through their own machine, lost keys given with `set`,
and could bring back steps that were withdrawn meanwhile. The aim is a copy that survives faults, at half of plain TCP's rate or better, without harming analysts.

## Who drives it

| Option | Verdict |
| --- | --- |
| A job in the target's catalog, run by upkeep | It would outlive its caller, but needs a stored format, a way to list and cancel jobs, and a token that lasts. Not built. |
| A client that asks for one page at a time | One step of 25 GB on a narrow link outlasts the client's wait for a reply. |
| **One call to the target, which reports each second where it is** | Kept. The steps at the target are the only state, so any gateway goes on. The price is that the caller must stay. |

The target saves the fields as an upload, so placement, quotas, conflicts and repair are those of ingest. It takes the keys from the source and not from ecCodes.
A field that is there already goes into the commit by its digest alone, which compares it and lengthens its expiry.

## Not bringing back what was hidden

An attempt's claims hold at every site, but a withdrawal names fields by one site's own numbers, as its caller saw them. So there are two races.

1. **The order reaches the target first.** Each commit asks the source whether the very fields that it listed still stand, once the source knows all that the target does.
   The commit is void if the target's record has changed since. Requiring equal records instead would starve a copy of a running job, whose claim grows with every step.
2. **The copy is saved first, but after the order's caller looked.** The order now carries its keys too, and a stream marks the steps that are copies. A site hides its copies with those keys when it hears of the order.
   A second look by the withdrawing gateway would be simpler, but a cut or a crash would lose it. Hiding any field with those keys could hide one that a writer had just saved.

`tests/simulations/test_copies.py` runs every interleaving of a copy with a withdrawal, a correction and a restart, on real catalogs. Four of its six cases fail without the second rule, and all six without the check of the records.
The simulator's workload has no copies.

Three runs on a local cluster copied a job that wrote about six steps a second, beside 63 withdrawals and corrections. Both sites ended with the same bytes, and a subscriber heard no step twice.
They also showed a fault: the copy followed the job for ever. It now ends with the steps that it last listed.

## Giving way

Downloads send a 100 MB field as one frame, and hold back only when their own gateway sees a slow basin. A copy draws chunks of 512 kB instead, and times an empty call every 50 ms.
It has fewer chunks on their way whenever two such calls in a row take 15 ms longer than the quickest, whoever fills the link.

## Sealed sources

A node keeps one decoded layer of one large variable. Copying 256 variables a step at a time would therefore sweep the disks once for every field, and not once for 32.
So a commit of sealed steps takes a whole layer, a variable at a time. Committing each variable by itself would be smaller, but would show half steps.
At true size such a commit is 820 GB. Reads outlast a cut of ten minutes for that reason, but **a dead gateway at the target loses the commit's work**. No commit of that size was tried.

## Measured

`GBIT=1 NSIDE=1024 benchmarks/long_links/trial.sh DIR copy:32` and the like: real TCP with 60 ms and 0.1% loss, TLS, etcd and four nodes a site, all on one 32-vCPU VM at a load of 15 to 40.
Each range is three runs, alternating with plain TCP for the same bytes, from cold disks. Every copied byte was checked. One plain connection gets 30 MB/s in every row, since its send buffer is 4 MB.

| MB/s | Plain TCP, 8 connections | Copy, unsealed | Copy, sealed |
| --- | --- | --- | --- |
| 1 Gb/s, 32 fields of 15 MB | 92 to 109 | 89 to 91 | 73 to 75 |
| 1 Gb/s, 8 of 99 MB | 106 to 114 | 75 to 81 | 74 to 77 |
| 10 Gb/s, 64 of 15 MB | 189 to 220 | 160 to 232 | 110 to 155 |
| 10 Gb/s, 8 of 99 MB | 182 to 207 | 126 to 135 | **51 to 72** |

The last figure misses half of eight connections' rate. It takes 5 to 9 s longer than from unsealed fields, probably because nothing can be sent until four nodes have decoded the one layer. I did not profile it.
A copy uses the eight connections that two gateways have, so more than their rate needs larger send buffers.

| A point across the 1 Gb/s link, seconds | p50 | p99 |
| --- | --- | --- |
| Idle | 0.073 to 0.075 | 0.10 to 0.13 |
| Beside plain TCP on 8 connections | 0.107 to 0.137 | 0.15 to 0.23 |
| Beside a copy | 0.075 to 0.096 | 0.15 to 0.36 |

Each run has only 25 to 90 points, so its p99 is its slowest. Basins beside a copy were not timed.
Small fields are bound by Python: 60,000 sealed ones of 1.5 kB took 6.6 s, and 3.7 s to pass over again.

## Copies of corrected steps

The [script of copies under faults](promise-check/copies.py) still heard some field twice in 5 of 28 runs (seed 3233). Every one had been moved: copied, and then withdrawn at its source.
Random histories on three real catalogs without servers reduced these to a few changes each, and showed five causes in the merge.

| Cause | Rule now |
| --- | --- |
| A copy counted as known only once no original of its *step* was to come. So a correction held back the copy of the other fields | Only originals of the fields that the copy keeps count |
| A move's withdrawal was told ahead of a correction of fields that its site no longer had | A log is in the way only with the same fields |
| A change that was brought forward was told without asking what was in its own way | The merge follows that chain, and passes each log once |
| A correction that was later moved did not wait for the withdrawal of what it corrected | It waits |
| A withdrawal was passed over with one version of a step, and a second version was then told and never withdrawn | That version is passed over too |

The first four apply only to runs that have copies. In 1,500 histories of up to 18 changes, a late subscriber heard a field twice in 39, against 96 before. Its last event for some field was wrong in 4, against 18. One of those 4 was right before.
Histories without copies gave the same events as before. Ordering the fourth case by the writers' clocks lost the correction's withdrawal, and was dropped.

A copy that met a correction or a restart ended in `Conflict` about once in 100 calls. It now lists the steps again, up to three times in 1.4 s. Other bytes that stay are still a `Conflict`.

With both changes, the same seed had no `Conflict` in 347 copies. In 2 of its 29 runs, a late subscriber still heard a field twice. The cause is probably the expired correction below, since their moved sources were freed.

These faults remain.

- **A reinstated copy counts as an original.** A step that is copied, withdrawn, reinstated and moved is withdrawn and told once more. Counting it as a copy would hide the return of an older version. The logs would have to say which version each holds, which would also replace the rules above.
- **A withdrawal's key can be too wide.** If a site loses all that it has of a step, the key names the whole step, though another site may keep some fields. That gives the wrong last events above, and needs no copy: only corrections at two sites. The merge would need each variable's key to narrow it.
- Which fields an expired correction had is not known, so its event can name its whole stream. A copy that is made after a restart can also be told again once its original is moved.
- The first rule sees only the changes of one look, so a correction more than 1,000 changes ahead is told as before. A step that is moved twice, or is saved again after a move, can be told twice too.
- A copy can commit old bytes just as they are corrected, unseen by the correction. Its site hides them when it hears of the order. One read there got them 0.14 s after the correction's receipt, and subscribers then hear that copy.

## What is left

- A copy of part of a run infers its schedule from that part, unless one was declared.
- The next layer is not decoded while the last one is sent.
