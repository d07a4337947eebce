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
| A site never came back from the loss of its catalog, seven seconds after two nodes returned empty. The last checkpoint was taken while they were down, and the status did not count the one they were owed. The janitor's pause between checkpoints probably held it back. Two other nodes still had the checkpoint and every later entry. | Seed 103 at 04bf2f6: "4 nodes answer with their records, and 5 must", for seven minutes, until the sweep was stopped. | 54a55b3: an owed checkpoint is taken at once, and counts as a repair |
| A token went on working at every site after its subject was revoked. Both were timed by one gateway's own clock, and the issuer's was three hours fast. | Seed 10 at 304b76e | a6fc832 |
| Each grid of a series had a cadence of its own. So a single day on another grid was called incomplete and, in a constructed case, a month with 2 of its 31 days whole. | Seeds 10 and 301 at 304b76e | 9d54e1f |
| A client was refused its own site's fields while that site was cut off. Its subscription to another site got 503 from both home gateways, so they were tried last, and its next read went to a gateway beyond the cut. | Seeds 409 and 416, with only the links' faults: once in each | 7e4973a: relayed calls keep their own list of failed gateways |
| A gateway 30 hours slow answered a good token with 401. Its format worker found the gateway's own certificate not yet valid, and the client takes 401 as final. | Seed 412 at 99fad6e, under TLS: three times | 5b48ca7: 503 |
| A local link could not be cut while all three sites were killed, which ended the check's faults of links. | The same run | d9a468e |
| **Saved steps were lost.** A second after two nodes returned empty, the janitor was cut off from its site for 3.6 s. Each queued repair found no holder up, and counted as done. The janitor could not read the catalog, so it never looked and saw no node go or return. The status showed nothing to repair, and a third disk was wiped. | Seed 424 at e8bb7a2, with all faults: three volumes could never be repaired, and the sweep could not read two streams | 35b0478: a node's outages are counted, so none falls between two looks |
| A client was refused its own site's fields again. Only `subscribe` marked its calls as relayed. Polls of `/v1/events` through `lake.call` got 503 from both home gateways, and a read 0.14 s later went abroad. | Seed 428 at f9e5bfc, with only the links' faults: once | 87e1f3f: the route decides, not the caller |

No run showed a wrong value, a half step, or a repeated or skipped event.

## Where the check itself was wrong

All four showed in the first two runs.

| Mistake | Now |
| --- | --- |
| A request refused because site A was silent counted as denying site B's steps. | A step is denied only by an `absent` entry that covers it. An answer that leaves it out still fails, unless its own site is named. |
| Conflicting bytes were sometimes on another grid. The grid is part of the key, so they were a new field, and the lake was right to save them. | A decoy for another stream keeps its key's grid. Other grids have rules of their own, below. |
| It allowed a node 1 MiB of overhead, a guess. An almost empty node holds 12 MB: 8 MiB of ballast for a full disk, and its journal. | 16 MiB. Too loose: see below. |
| A one-message ingest was split into two files, and the empty one was rightly refused. | No file is empty. |

## A second look at the check

| Correction above | As strict as before? |
| --- | --- |
| Denied steps | As strict as the promise. A key listed as absent still always fails. |
| Decoys keep their grid | No: a case left the workload. By hand, the same MARS keys on another grid went to a side stream, and the request that had worked was then refused as ambiguous. |
| 16 MiB a node | No. In three short runs the bound was 79 to 96 MiB above the use, and more than all that was written. Only the rule on dead messages would catch a leak there. |
| No empty file | Yes. By hand, empty input is refused. |

The check asked for no reduction, and a short run's counters showed no damaged series file. It now has a
reducer and `spoil-series`. Nodes count from their last start, and at the end of seeds 101, 102 and 104
they showed 1,525 segments built, 41,859 fields read from them and 666 found lost or damaged.

These were checked once, by hand, on two sites.

| Case | Result |
| --- | --- |
| Monthly reductions of a year over two sites, with the series copy spoilt or a node dead | The same bits as NumPy on ecCodes' values |
| The same with a site cut off | Refused, or partial with the cut month marked |
| One key with different bytes at two sites | Extraction, download and reduction refused, naming both |
| Expiry of steps with a series copy | Refused 0.14 s after the stated time, and no series file left 0.85 s after it. A first try read too early, having timed from before a slow ingest. |
| Slow readers, in a run with no faults | All three kept their snapshots |

## Earlier runs

With `--isolate`, three at a time, before `spoil-series` and the reducer. The last three shared ten cores.

| Commit | Options | Faults | Requests | Steps | Fields delivered | Broken |
| --- | --- | --- | --- | --- | --- | --- |
| a77b10d | `--seed 11 --seconds 480 --analysts 20` | 223 | 29,079 | 5,671 | 436,361 | none |
| a77b10d | `--seed 12 --seconds 480 --analysts 20 --tls` | 192 | 27,952 | 5,411 | 460,757 | none |
| a77b10d | `--seed 13 --seconds 480 --analysts 20` | 216 | 29,111 | 5,700 | 495,533 | none |
| 302c5bd | `--seed 21 --seconds 660 --analysts 28` | 234 | 22,301 | 3,724 | 175,495 | none |
| 302c5bd | `--seed 22 --seconds 660 --analysts 28 --tls` | 200 | 20,011 | 2,811 | 188,533 | none |
| 302c5bd | `--seed 23 --seconds 660 --analysts 28` | 240 | 22,258 | 3,645 | 232,974 | none |
| Both | | 1,305 | 150,712 | 26,962 | 1,989,653 | none |

Four at a time, with `--seconds 600 --analysts 20`. Even seeds had TLS.

| Commit | Seeds | Verdict |
| --- | --- | --- |
| 04bf2f6 | 101, 102, 104 | Passed: 772 faults, 96,570 requests |
| 04bf2f6 | 103 | Failed: a site could not rebuild its catalog, as above |
| 1a43ac0 | 202, 203, 204 | Passed: 744 faults, 89,694 requests |
| 1a43ac0 | 201 | A site stayed down in the same way: two empty disks, then a lost catalog. Stopped before its verdict. |
| 54a55b3 | 103, 302, 303 (TLS) | Passed: 800 faults, 100,511 requests |
| 54a55b3 | 301 (TLS) | Failed on progress, by the judge's mistake below: 261 faults, 33,180 requests |

On five cores each:

| Commit | Options | Faults | Requests | Verdict |
| --- | --- | --- | --- | --- |
| 304b76e | `--seed 301 --seconds 600 --analysts 20 --tls` | 210 | 27,305 | **Failed**: 5 of 428 reductions over time called a whole day incomplete, where the grid changed |
| 304b76e | `--seed 10 --seconds 150 --analysts 10` | 59 | 5,319 | **Failed**: the same, and a token outlived its revocation |
| f51782b | `--seed 10 --seconds 150 --analysts 10` | 62 | 6,052 | Passed |

## The judge depended on the order of the record

Seed 301 gave "a step cannot be saved" for a step whose three parts were sent at 7.824, 7.854 and 7.899 s, the
second being answered `saved` at 8.406. That record is gone, but one built from those times gave the same finding.
The judge took sends and receipts in one pass, and dropped a receipt that was recorded before another part. That
also made it lenient, since such a step was owed to no reader until one had seen it.

Shuffling a real record showed more: the first recorded send passed for the earliest, and extensions and pending
parts were taken in the file's order. The old judge passed a record of 527 steps, and found 131 breaches in it
reversed. Now sends come first, and calls are sorted by their ends. On that record only 5 steps differ from
before, each visible earlier. No limit changed.

## Bounding the space

Of the 8 to 13 MB on a nearly empty node, 8 MiB is ballast and up to 4 MiB the journal's write-ahead log. All else
came to at most 0.7 MB after a 70-second run.

| Option | Result |
| --- | --- |
| 1 MiB a node for everything | No node can pass. |
| 16 MiB a node | Passes the planted leak: 47 MB used, 55 allowed. |
| Excuse those two files up to their sizes, and keep 1 MiB for the rest (chosen) | Catches it: 14 MB counted, 7.8 allowed. After ten minutes of faults, sound nodes used at most 37% of their allowance. |

An allowance that grows with the live data still hides a small leak in a long run. So two rules need none: a volume
with no live field leaves no file, and pages that only dead messages use are holes.

## One key, two fields

The same MARS keys on another grid are back in the workload, with other bytes at another site beside them. The judge
gives the second field a key of its own, so every other rule holds for both. The values tell which was delivered.

The lake does as its docs say. That is less than the design asks, which has the grid belong to the field and
different bytes for a saved key refused. A second grid is saved instead, and a request that worked is from then on
refused until it names one.

In the first trial, a side stream expired while its main stream lived, and three of its messages stayed on disk. The
two share a volume: two of the messages lay on a page with a live field, and the third on the file's last page. At
first the case was taken out. It is back: see the audit below.

## Promises that were not judged

From a fresh reading of the design and the docs: reductions over time, tokens and revocations, server-sent events,
answers from the format workers, a site's autonomy, and that a receipt never states less than an earlier one. A read
refused as a conflict had been excused unseen. The first two found a fault each in their first run under all faults.

## An audit of those changes

| Change | As strict as before? |
| --- | --- |
| The order of the record | Yes. No limit changed, a stall still fails at 120.1 s and not at 119.9, and an early receipt binds the lake sooner. |
| The bound on space | Stricter: at most 13 MiB a node in place of 16, and on each node as well as in total. |
| Two fields for one key | Stricter, but its one excuse was too wide. Any fault anywhere let a fully spelled request choose a site, and a remote run's fault never ends, so its sweep was excused too. Now only a fault that can part the two sites counts, and none in the sweep. |
| No side stream expires alone | A case was lost, but no leak was excused: `Volume.release` frees every whole page that no live field uses. The case is back. Its messages may stay only on a live field's page or the file's last, and the old rule holds for all other streams. |
| No key expires at only one of two sites | A case was lost. It is back: the key may be called expired only if the site that keeps it is named as silent. |
| No reduction of one step | A case was lost. The lake is right to call that day incomplete, since one field may be the first of 24. "A single date counts as daily" is about ranges. The judge now requires it. |
| Other tests since 304b76e | None was loosened. Set-up moved into helpers with the same pauses and counts. |

Three new paths were never under faults. No body passed 1 MiB, from where calls go on threads, nor any field 8 MiB,
from where buffers are recycled and writes are direct. No volume closed by size, so few had a predecessor to follow.
And nothing ran `cubelake rescue`.

Large fields would have loosened the bound on space, since four times their size is more than all the rest. They use
1.006 times their size, and are allowed 1.01. The scrub was made ten times as fast, so that it still finds flipped
bytes in the time that the schedule waits.

## Fewer kinds of fault find more

A long run near 695cc91 had a finding, and its record was lost. Of the next twenty runs with all faults, only the last
failed: seed 424. Three of the first six with only a few kinds failed. The lost finding may have been seed 424's, or the
slow gateway's 401, but that is not known.

With all faults, the rule on autonomy judged 0 to 35 of a run's 9,000 calls to a client's own site, and no slow reader's
snapshot was judged. With only the links' faults it judged all 8,883 after the first fault.

All with `--isolate --seconds 600 --analysts 20`, on two to five cores.

| Commit | Seed | Kinds of fault | Faults | Requests | Verdict |
| --- | --- | --- | --- | --- | --- |
| 695cc91 | 401 (TLS) | All | 269 | 37,205 | Passed |
| 695cc91 | 402 | All | 283 | 37,244 | Passed |
| 695cc91 | 403 (TLS) | All | 257 | 34,119 | Passed |
| 695cc91 | 404 | All | 272 | 36,041 | Passed |
| d4c04d0 | 301 (TLS) | All | 269 | 39,313 | Passed |
| d4c04d0 | 302 | All | 278 | 37,865 | Passed |
| d4c04d0 | 303 (TLS) | All | 277 | 40,239 | Passed |
| d4c04d0 | 304 | All | 278 | 38,250 | Passed |
| 99fad6e | 405 (TLS) | All | 235 | 25,878 | Passed |
| 99fad6e | 406 | All | 219 | 20,161 | Passed |
| 99fad6e | 407 (TLS) | All | 170 | 15,091 | Passed |
| 99fad6e | 408 | All | 206 | 18,763 | Passed |
| 99fad6e | 409 (TLS) | The links' | 43 | 33,221 | **Failed** on autonomy, once |
| 99fad6e | 410 (TLS) | `rescue`, `lose-catalog`, `empty-two-disks`, `old-disk`, `drain`, `full-disk`, `cut-link` | 189 | 20,192 | Passed |
| 99fad6e | 411 | `rescue`, `lose-catalog`, `empty-two-disks`, `old-disk`, `drain`, `full-disk`, `cut-link` | 178 | 17,699 | Passed |
| 99fad6e | 412 (TLS) | `kill-site`, `pause`, `clock-skew`, `partition`, `cut-link`, `cut-link-one-way` | 150 | 13,216 | **Failed**: three good tokens refused, and the faults of links ended early |
| f076273 | 413 (TLS) | All | 231 | 23,869 | Passed |
| f076273 | 414 | All | 245 | 26,789 | Passed |
| f076273 | 415 (TLS) | All | 221 | 22,971 | Passed |
| f076273 | 416 (TLS) | The links' | 41 | 28,323 | **Failed** on autonomy, once |
| f076273 | 417 | The links' | 43 | 31,035 | Passed |
| b2119de | 409 (TLS) | The links' | 44 | 47,080 | Passed |
| b2119de | 412 (TLS) | `kill-site`, `pause`, `clock-skew`, `partition`, `cut-link`, `cut-link-one-way` | 152 | 11,701 | Passed |
| e8bb7a2 | 418 (TLS) | All | 233 | 21,008 | Passed |
| e8bb7a2 | 419 | All | 266 | 26,648 | Passed |
| e8bb7a2 | 420 (TLS) | All | 238 | 21,538 | Passed |
| e8bb7a2 | 423 (TLS) | All | 248 | 37,053 | Passed |
| e8bb7a2 | 424 | All | 244 | 46,997 | **Failed**: saved steps were lost |
| e8bb7a2 | 416 (TLS) | The links' | 41 | 27,796 | Passed |
| e8bb7a2 | 421 (TLS) | `clock-skew`, `flip-bytes`, `empty-two-disks`, `restart`, `lossy-link` | 154 | 20,210 | Passed |
| e8bb7a2 | 422 (TLS) | `full-disk`, `packet-loss`, `one-way-partition`, `kill`, `add-node`, `spoil-series`, `lossy-link` | 219 | 24,937 | Passed |
| e8bb7a2 | 425 (TLS), 420 s | `clock-skew` | 172 | 52,038 | Passed |
| f9e5bfc | 424 (TLS) | All | 273 | 36,930 | Passed |
| f9e5bfc | 425 | All | 298 | 43,469 | Passed |
| f9e5bfc | 426 (TLS) | All | 268 | 35,922 | Passed |
| f9e5bfc | 427 | All | 287 | 42,801 | Passed |
| f9e5bfc | 428 (TLS) | The links' | 46 | 44,600 | **Failed** on autonomy, once |
| f9e5bfc | 429 (TLS) | `empty-two-disks`, `empty-disk`, `one-way-partition`, `partition` | 222 | 56,033 | Passed |
| 50a9eb8 | 430 (TLS) | `empty-two-disks`, `empty-disk`, `old-disk`, `one-way-partition`, `partition`, `packet-loss`, `pause`, `drain` | 194 | 40,629 | Passed |
| 50a9eb8 | 431 | `empty-two-disks`, `empty-disk`, `old-disk`, `one-way-partition`, `partition`, `packet-loss`, `pause`, `drain` | 238 | 48,055 | Passed |
| 50a9eb8 | 432 (TLS) | `empty-two-disks`, `empty-disk`, `old-disk`, `one-way-partition`, `partition`, `packet-loss`, `pause`, `drain` | 201 | 39,948 | Passed |
| 87e1f3f | 423 (TLS) | All | 233 | 26,447 | Passed |
| 87e1f3f | 424 | All | 280 | 34,884 | Passed |
| 87e1f3f | 425 (TLS) | All | 231 | 23,842 | Passed |
| 87e1f3f | 426 | All | 283 | 33,184 | Passed |
| 87e1f3f | 428 (TLS) | The links' | 45 | 36,564 | Passed |
| 87e1f3f | 429 | The links' | 43 | 43,001 | Passed |
| 87e1f3f | 430 (TLS) | The links' | 47 | 56,475 | Passed |
| 87e1f3f | 434 (TLS) | `empty-two-disks`, `empty-disk`, `one-way-partition`, `partition` | 179 | 31,310 | Passed |
| 87e1f3f | 435 | `empty-two-disks`, `empty-disk`, `one-way-partition`, `partition` | 209 | 38,936 | Passed |

No later run had a worker connect under the slow clock, not even seed 412 again. Only its own test shows that mend.

Commit db6d80e lists an expired key as unreachable too while a site is silent, as the design asks of a silent site's
share. Its line in `test_against_sets.py` keeps the exact comparison. For requests with `all` it only allowed the new
entry, which is now required. A refusal's total counted such a key twice, until 2b83a22.

The judge has three more rules: an entry's count is that of its keys, and while a site is silent no key is absent, or
only expired. They found nothing in the eight records of 99fad6e.

One false alarm is possible, and has not been seen. A daily reduction may get one step from one site while the rest
are at a silent site whose summary the gateway never heard. The lake then knows no cadence and calls that day not
whole, but the judge expects it whole.

## A second reading of the last changes

| Change | Conclusion |
| --- | --- |
| 35b0478, f9e5bfc: outages between two looks, and unwatched nodes | A job passes over a holder only while it is down, and each return now changes its standing. Both regression tests fail with their mend taken out. A sibling's status can still be a heartbeat old. |
| e8bb7a2: writers move between gateways | A move comes after a receipt, and is the same as a failover: an append names the sequence that it follows, so a gateway with an old view loses and tries again. A copy of f9e5bfc, changed to move every writer after every step, passed seed 433 (TLS) with all faults: 5,730 moves, 242 faults, 28,782 requests. |
| 7e4973a: relayed calls | Incomplete, as seed 428 showed. Only two routes can fail for another site's silence, and both are now covered. |
| c20e964, b4fe121: the order of witnesses | They change which nodes are asked first, and skip those that are down. The least number of copies is as before. |
| The check and the tests since 695cc91 | None was loosened. The judge only gained rules, and the one changed assertion asks for more. |

The logs of seed 428 at f9e5bfc had two things that the judge does not read, and both are left. One gateway logged a traceback from uvloop,
which wrote to a TLS connection that had closed. One node called a series file damaged though no disk was touched.
It probably opened the file while it was being replaced; such a file is built again.

## A field stored twice

Commit b4fe121 passed seven long runs.

| Seed | Kinds of fault | Faults | Requests | Steps | Fields delivered | Verdict |
| --- | --- | --- | --- | --- | --- | --- |
| 423 (TLS) | All | 241 | 28,803 | 7,189 | 253,287 | Passed |
| 424 | All | 285 | 33,828 | 7,810 | 341,015 | Passed |
| 425 (TLS) | All | 226 | 23,105 | 4,641 | 236,003 | Passed |
| 426 | All | 269 | 28,042 | 6,486 | 236,633 | Passed |
| 428 (TLS) | The links' | 46 | 39,519 | 5,704 | 423,990 | Passed |
| 436 (TLS) | `empty-two-disks`, `empty-disk`, `one-way-partition`, `partition` | 197 | 34,823 | 3,781 | 390,380 | Passed |
| 437 (TLS) | `lose-catalog`, `rescue`, `pause`, `kill-two-nodes`, `packet-loss`, `add-node`, `empty-two-disks` | 144 | 16,149 | 3,870 | 116,884 | Passed |
| Together | | 1,408 | 204,269 | 39,481 | 1,998,192 | |

Then the short run in the test suite failed on space: one node used 54 MB where 39 were allowed. Its tables showed two large fields
twice each, written just after a rescue. Two repairs of one volume had overlapped, and each had found the field absent before waiting
for its turn to fetch. No value was wrong. Since 5cd3de3 a node fills a volume for one caller at a time, and a cancelled fill ends only
with its write. Who sent the second repair was not established; two janitors at once are allowed, and so is a retry.

## The runs of the first release

Of commit 5cd3de3, from `python -m checks.promises run DIR --isolate --seconds 600 --analysts 20 --seed N`, on four
cores of a shared 32-vCPU AMD EPYC VM. Each run had three sites of 2 gateways, 3 etcd members and 4 to 6 nodes.
A request is any judged call.

| Seed | Kinds of fault | Faults | Requests | Steps | Fields delivered | Verdict |
| --- | --- | --- | --- | --- | --- | --- |
| 441 (TLS) | All | 257 | 29,331 | 6,150 | 281,603 | Passed |
| 442 | All | 279 | 35,349 | 7,929 | 325,502 | Passed |
| 443 (TLS) | All | 248 | 29,100 | 6,889 | 267,445 | Passed |
| 444 | All | 284 | 36,754 | 7,883 | 378,221 | Passed |
| 445 (TLS) | `rescue`, `empty-two-disks`, `empty-disk`, `drain`, `one-way-partition`, `partition` | 168 | 31,038 | 5,790 | 331,795 | Passed |
| 446 | The same | 206 | 40,578 | 7,838 | 445,765 | Passed |
| Together | | 1,442 | 202,150 | 42,479 | 2,030,331 | |

## Earlier runs under power loss

On 27 one-core VMs, five minutes each. No saved field was lost or short of copies.

| Commit | Faults | Calls | Verdict |
| --- | --- | --- | --- |
| f680d87 | 17 cuts of one machine, 12 of a whole site, 17 partitions | 16,616 | **Failed** on progress: [two calls took 121 s](scaling-out.md) |
| 9f4d2c3 | 13 cuts of one machine, 15 of a site, 8 of all 12 nodes, 10 of all 9 members | 15,853 | Passed |

Nodes then reported expired fields as damaged after a cut. At b4fe121 none did.

## What it cannot see

Space is freed by the page, so small dead messages may stay beside live ones.
A slow reader's snapshot is judged only when no fault is within 20 seconds, since a restarted
request may rightly find its steps expired. Long runs have few such moments, so there slow readers mostly
test that values stay right.

## The check in full, when simulations were added

### The tests that hold them

`checks/promises` is a check from outside, written from these statements. Its **workload** records all
that clients send and get back. Its **faults** break a cluster meanwhile. Its **judge** reads only the
record, with ecCodes as the oracle, and works out expiry by itself.

| Promise | The judge fails a record if | Planted bug that it catches |
| --- | --- | --- |
| 1 | A step is called expired before its stated or extended expiry, or cannot be read once all is healed. A receipt states less than was asked, or than an earlier one. A live message is on fewer than three disks at the end. | The janitor expires steps two hours early. |
| 2 | Values differ from ecCodes' at the cells that a brute-force search selects, or a reduction over an area, a day or a month from that of those values. A download differs by a byte. Aborted or conflicting bytes are accepted or delivered. | Nodes round the last bit of fields that ecCodes decodes. |
| 3 | Half a step is delivered, unless the rest is `lost`; a step before its last part was sent, or a step without an earlier one. A step that was acknowledged, announced or read is then called absent. | Requests skip the linearizable read of the catalog. |
| 4 | Events repeat, skip, or name another step. A named cursor moves back, by itself, or for another subject. A subscriber past the head of a restored site gets no error. A step is saved twice, or never announced. | A resumed subscriber hears its last step again. |
| 5 | A key is neither delivered nor listed, or is both. A stored step is left out and its site is not named. The partial mark is wrong, or a period's mark of wholeness, or an entry's count. While a site is silent, a key is called absent, or only expired. EDR leaves a live collection out of an unmarked list, or denies it. | Unreachable sites are dropped from the missing keys. |

| Test in `tests/promises` | Does |
| --- | --- |
| `test_under_faults.py` | Two 40-second runs on three sites: crashes with etcd, slips with the embedded catalog. Each record must pass shuffled too |
| `test_planted_bugs.py` | Plants each of those bugs, those of the simulator against simulations, a leak of space, a silent choice of grid and a spoilt large field, and expects the finding |
| `test_judge*.py` | Give the judge constructed records of other breaches |

The judge also fails a lake in these cases.

| Subject | Case |
| --- | --- |
| Expiry | The sweep finds a step that has outlived every lifetime asked for. A step comes back after it expired. A slow reader loses its snapshot though no fault touched it. |
| One key, two fields | The same MARS keys are stored on two grids, or with different bytes at two sites, and a request that fits both gets one of them, or a refusal that does not name both. A request that fits only one is refused. The second bytes are accepted though the first site could be asked. With `gridspec` or `site`, each is held to all the rules. |
| Simulations | An answer mixes a superseded run with its replacement unmarked, has a hidden step, or lacks an acknowledged one. `as_of` gives another answer. Over its lives, a subscriber misses or repeats a step, a backfill or a withdrawal, or hears it out of turn. |
| Projects | An outsider gets a field or an event of one, or its names in a listing, a status or a hint. |
| Loss | A field with no sound copy is not listed as `lost`, is missing from the status, withholds others, or does not come back when sent again. Any other field is called `lost`. |
| Disks | Another lake's disk changes by a byte. One that hangs or fails delays a call, or stays unmarked, for 15 s. |
| Dead bytes | Two minutes after the end, a disk holds a message of a stream that has no live step (a side stream's may stay on a live field's page, or on the file's last), any file of a volume that has no live field, or over three pages of one file that only dead messages use. |
| Space | Any node, or all together, use more than four times their copies of live streams (1.01 times for large fields), plus 1 MiB a node and 1 KiB a step. The ballast and the journal's write-ahead log are not counted. |
| Tokens | A gateway refuses a good token. It accepts a revoked one once all is healed, or after 5 s with no fault near. |
| Autonomy | A site with no fault of its own in the last 20 s refuses a write, or a read of only its own fields. |
| Progress | Under half of one sort of call is served. A call, a step or a recovery takes over two minutes. A process exits unasked. A call gets an internal error or an unfounded `BadRequest`, or is refused once all is healed. |

### The workload

| Client | Does |
| --- | --- |
| Two simulations a site | Write whole and three-part steps, with replays, conflicts, aborted and abandoned steps, and extensions. Every few seconds each opens a new stream, or continues another site's. |
| A file ingest a site | Sends shuffled and overlapping files, and adds a variable afterwards. |
| Analysts | Extract points, boxes and polygons, download and list, through any site, with and without `partial`. Most requests are at the head of a running stream. |
| A writer of large fields, and its reader | Saves fields of 6 to 10 MB, which take the paths for large ones. Each site keeps its first stream. |
| Two reducers | Ask for the mean, sum, least or greatest of a box, and of days and months. |
| Three readers | Extract as JSON, and ask for a point through EDR and the Polytope protocol. |
| A second writer, and its reader | Saves keys again on another grid, at another site, or both, and may let one of the two expire. Asks for them with and without `gridspec` and `site`. |
| Two writers that change their runs, and an audience | They move, restart, backfill and withdraw, one of them in a project. Readers repeat answers with `as_of`. Subscribers follow by name or selector, and resume by position through any site. An outsider pries. |
| An admin | Issues tokens and revokes them by id or subject. Each is shown to gateways of any site. |
| A slow reader | Stops in the middle of a 6 MB answer until it has expired. |
| Consumers | Subscribe through any site, with their own or named cursors, read what is announced, crash and resume. They also poll over bare HTTP, and one follows server-sent events. Two subjects share a cursor's name. |

Half the streams expire within 12 seconds. Fields are HEALPix (nested and ring) and latitude-longitude, in
CCSDS, simple, complex, JPEG and IEEE packing, some with bitmaps and some constant. Volumes
close at 2 MiB, so that streams have many. A final sweep
reads everything back.

### What is not judged

| The design or the docs say | Why the check does not show it |
| --- | --- |
| An acknowledged step is synced | A killed process loses no unsynced write, so a missing `fsync` shows only under real power loss. No test shows that direct writes are synced. |
| The table of p99 waits, at most doubled by a fault | The only bound on time is two minutes. See capacity. |
| Copies are in different failure domains, and a series' volumes share nodes | It only counts copies, once all is healed. |
| A slow or lost machine holds up no write for long | No fault merely slows a disk, and each node is a failure domain of its own. See capacity. |
| The status shows whatever is left to repair | The schedule trusts it. A false all-clear shows only if the next fault destroys the last copy, or at the census. |
| A writer that moves to a lighter gateway keeps its order | The workload is too light for that. `tests/cluster/writing/test_balance.py` holds it. |
| A rescue that may lose steps saves their fields and seals the streams | That is outside the assumptions. `tests/cluster/failures/test_rescue.py` holds it. |
| A request keeps its snapshot while its steps expire, and a revocation spreads in a second | Both are judged only when no fault is within 20 s, which a run with all faults does not allow. The sweep tries every revoked token. |
| Sites are autonomous | With all faults a site is seldom quiet for 20 s, so under 1% of its own calls are judged. A run with only the links' faults judges them all. |
| `unreachable` means that a site did not answer | A sound site may be called silent to another's client, until the sweep or the rule on progress fails. |
| Expiry is noticed within about a second | Only the sweep judges lateness, and it allows 4 s. |
| A key with other bytes at two sites is refused if both answer | A request that spells out every key may get one site's field within 20 s of a fault in the other, in the entry site or on their link. |
| One wrong clock does no harm | It reaches a member's supervisor, but not etcd, which is linked statically. |
| Space comes back | The census does not see a deleted file that is still open, nor the disks of gateways and members. It decodes stripes with the lake's own code. |
| Coordinates and labels are right, and a missing entry is a compact, valid request | It judges keys and values, and the grid's name only where a key has two. |
| Areas may have holes, be unions or cross Greenwich, and cadences have gaps | It asks only for points, boxes and triangles on global grids, and its streams skip no day. |
| A replaced job is refused, a step that gains variables expires as one, and new bytes for expired keys are saved | Each run has one writer. Only steps that outlast the check are changed, replayed or contradicted. It sends no corrupt message, and no part with other bytes. |
| Publishing, quotas, `join`, schedules, and a project's secrecy in EDR and Polytope | It uses none of them. Tests under `tests/cluster/` hold them, without faults. |
| Every grid, cadence and interface is exact | It has daily instants at one level in GRIB 2, and no equal bytes at two sites. EDR and Polytope are asked only for single points. It does not use the other file formats, `ls` or the command line. |
| Roles and limits hold, and releases mix in a rolling restart | Every process is of one commit, and nearly every client is an admin. |
| The same holds with fewer copies | Every run has three. |
| What is kept aside stays for days, and a large clean-up stops | Short timers keep it for seconds, and never stop. With the default ones, dead bytes and space are not judged. |
| Servers meet no internal error | It reads no logs, only errors and the status's failing jobs. |

The seed fixes the faults and what each client draws, but not how they interleave. In the simulator it fixes that too.

## The paths of the second release

Read afresh against the design and the docs. Each path was then broken on purpose, in a copy, and run for 30
simulated seconds on seed 2.

| Path | Was it under faults? | Now | With the path broken |
| --- | --- | --- | --- |
| Replies in parts, with parity | Never. Only a connection that leaves the machine spreads, and both checks used loopback | Simulated sites see each other at another address, and spread from 100 bytes | OR for XOR: 13 rules fail |
| Nodes without the secret | Never. In a local lake every process reads it | Both rigs hand out key files, as `deploy` does | No storage key: copies are not restored |
| Idempotency keys | By chance, in 3 of 375 seeds, and the judge excused any step saved again after its expiry | A writer repeats its uploads late. In 12 seeds, 136 repeats came after the expiry | No key is kept: 9 rules fail |
| Large fields through a gateway | Only when a deposit had failed, since the client now goes to nodes | Every other large stream goes over bare HTTP | The former planted bug is found, with real processes |
| Deposits | Yes: every field in odd seeds, and under 20 in a real run | As before | The planted bug is found |
| Reads that skip etcd | Yes, in two seeds of three and with etcd | As before. No fault adds a gateway; a cluster test does | Siblings are not asked: 6 rules fail |
| Shards asked for their own cells | Yes: 66 joins in that run | As before | |
| A stand-in for a lagging log replica | Seldom: twice in that run, with only `hung-disk` and `pause` | As before. Nothing counts an entry's copies | |

### Too few calls are served

Seed 1041 of 513f95f failed on 27 of 57 listings in 120 s. Each of the 1,355 times that an answer named a silent site, it had been
asked during a fault that could part the two sites, or within 1 s of its end. The lake was right, and the rule measured the
schedule. Another seed came to 57% of one site's writes, because a full site refuses at once and its writers try again.

| Option | Verdict |
| --- | --- |
| A lower share, or longer rests | Still luck, and weaker |
| Excuse any refusal near any fault | Passes a lake that goes down with each node, as some fault is always near |
| Count a refusal as right only during an outage of the very site or link, or while its disks are full (chosen) | The loss of one process excuses nothing |

The chosen rule alone is weaker, by the refusals that the promises demand. So a new one judges each call: a site must not be called
unreachable with no fault in it, in the entry site or on their link for 20 s.

### A step that is sent anew

A writer's call fails though its step was saved, the step expires, and the writer sends it in a new call. The lake saves and announces it
again. That is right: it cannot tell this from a rerun, and dropping the bytes would lose them. The judge had this both too loose and too tight.
It excused a second save within one call, which the idempotency key now forbids. And it would have failed the new call if a reader had seen
the first save. Now a step may come back only after a second upload that ended after its expiry.

### Pairing events with changes

Six of 577 seeds of fe4e499 failed on a subscriber's events. In each, a silent site's step had been left out with its withdrawal, as the docs allow,
and the same site saved that day again later. The judge paired the later event with the earlier step. It now tries both readings, but only where the
subscriber had already heard a change as late as the one that hid the step, while that site may have been silent. Rebuilt from the reports, all six pass with
a fault and fail without one.

### Other changes to the checks

| Change | As strict as before? |
| --- | --- |
| A subscriber may miss a replaced step after it has gone past what hid it | No. The docs allow it only for a silent site's step, and the judge took any fault anywhere. Now the fault must be able to part that site from the subscriber's. The same commit began to follow roaming runs, which is stricter |
| Overlapping simulated syncs | Corrected. An older sync that returned last took back synced bytes, which no disk does |
| The planted bug of large fields moved to deposits | Right, but it showed that the gateway's path had left the workload. It is back |
| The tests of merging were replaced | Wider: 80 random histories on real catalogs. The three old cases had gone, and are back on those catalogs |
| A month of fewer hours is now refused in `test_each_month_is_judged_by_its_own_cadence` | It follows a documented change to the safe side. Every old assertion still stands, once five more days are there |
| One seed in three reads through the store, since a planted bug's test on seed 1 gave another finding without it | Nothing is hidden: both ways are in use, and seeds 2 and 3 find that bug without the store |
| The test of a resend that is overtaken | Stricter: it covers a running step too, and fails if its hook does not fire |
| Simulated sites rested 3 s between faults, not 1 | No: it served the rule on progress. Seeds now draw either |
| A sealing test waits for the space of a stripe that was sealed again | The bound is the same. `seal` promises to wait for copies; expired bytes go once no request needs them. Without the wait it passed three times of three |

### The runs of the second release

With real processes, on a shared and busy 32-vCPU AMD EPYC VM. No run broke a promise.

| Commit | Seed | Catalog and options | Seconds | Analysts | Faults | Requests | Steps | Fields delivered |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 8aafd06 | 601 | etcd, `--tls --isolate` | 100 | 12 | 29 | 12,513 | 1,781 | 132,320 |
| 8aafd06 | 602 | Embedded | 100 | 12 | 26 | 14,376 | 1,987 | 196,027 |
| 53843b5 | 603 | etcd, `--tls --isolate`. Changed to deposit fields of any size, and to spread replies over loopback | 150 | 12 | 36 | 14,067 | 1,571 | 102,945 |
| 80f8010 | 604 | etcd, `--isolate`. Only kills, pauses, partitions, hung disks, and lost or old catalogs | 200 | 12 | 62 | 19,532 | 2,734 | 202,607 |
| 54962c7 | 611 | etcd, `--tls --isolate` | 300 | 16 | 75 | 34,444 | 4,619 | 391,924 |
| 54962c7 | 612 | Embedded | 300 | 16 | 86 | 42,669 | 4,499 | 405,510 |
| 801ed05 | 613 | etcd, `--tls --isolate` | 180 | 12 | 47 | 22,292 | 3,281 | 224,540 |
| Together | | | | | 361 | 159,893 | 20,472 | 1,655,873 |

`python -m checks.upgrade` from the first release left the lake whole at 8aafd06 and 54962c7, with 1,028 and 1,086 calls, none over 0.9 s.
In the simulator, 29 seeds with the new rule on progress kept every promise through 541 faults and 75,718 calls. The last six were of 801ed05.

The logs had one thing that is left: when a node loses a deposit, its gateway may log "Task exception was never retrieved". No rule failed in those runs.

## The last runs of version 0.2

After the new TLS layer, and the changes to deleting shards, journal stamps and rescues. Each had 12 analysts and four to six cores
of a busy 32-vCPU AMD EPYC VM. These are all the runs, and no seed was run twice.

| Commit | Seed | Catalog and options | Seconds | Faults | Requests | Steps | Verdict |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 8c9178e | 701 | etcd, `--tls --isolate` | 120 | 27 | 6,562 | 1,146 | Passed |
| 8c9178e | 702 | Embedded | 120 | 31 | 7,499 | 983 | **Failed**: one answer was malformed JSON |
| 8c9178e | 703 | etcd | 120 | 29 | 8,556 | 1,618 | Passed |
| 8c9178e | 704 | etcd, `--tls --isolate`. Old and lost disks and catalogs, spoilt shards, drains, kills, rescues and cut links | 120 | 24 | 6,247 | 975 | Passed |
| b40cd76 | 705 | etcd, `--tls --isolate` | 120 | 28 | 6,865 | 869 | Passed |
| b40cd76 | 706 | etcd, `--tls --isolate`. Only the links' faults | 120 | 8 | 11,219 | 1,508 | Passed |
| a837873 | 707 | etcd, `--tls --isolate` | 120 | 25 | 5,755 | 844 | Passed |
| a837873 | 708 | Embedded | 120 | 34 | 10,130 | 1,374 | Passed |
| a837873 | 709 | etcd | 120 | 22 | 7,852 | 1,011 | Passed |
| a837873 | 710 | Embedded, `--tls --isolate`. `flip-bytes`, `lose-wal`, `old-machine`, `cut-link` | 120 | 27 | 9,081 | 1,361 | Passed |
| a837873 | 712 | etcd, `--tls --isolate` | 300 | 78 | 14,934 | 2,057 | Passed |
| a837873 | 713 | Embedded, `--tls --isolate` | 300 | 89 | 18,252 | 2,245 | Passed |
| 66ae98d | 714 | etcd, `--tls --isolate` | 120 | 25 | 3,632 | 413 | **Failed** on progress: one write took 18.8 s |
| 66ae98d | 715 | Embedded | 120 | 34 | 5,475 | 579 | Passed |

**Seed 702.** The answer came 0.3 s after bytes were flipped in its gateway's folder. Converted answers wait there, for up to an hour, and had
no checksum. By hand, one flipped bit in a Polytope result came back with a 200, so the same in a digit would have been a wrong value that nobody sees.
The check met this by luck: it aims at a gateway's folder only along with an embedded catalog. Since 33ddd35 damage in the first MiB is refused, and later damage
cuts the answer short. The checksums are taken by rereading the finished file, so a flip between the write and that read still passes, and could fail a run again.

**Seed 714, which is not mended.** The step was saved, but a hung disk may cost a call only 15 s. The hang cost 4.5 s. The retry went to a gateway that had
started 7 s before, whose first four uploads took 6 to 14 s. The next took 0.6 s, with the disk still hung. That fits the
[late start of its ecCodes processes](steady-tests.md#what-is-left) on starved cores, though no log proves it. Starting one with the gateway should cure it.

`python -m checks.upgrade` left the lake whole at a837873, with 1,058 calls, none over 0.9 s. It has no TLS, so it never set the release's TLS against the new layer.
A copy with TLS, etcd and two gateways did, at 8c9178e: 1,285 calls, none failed or over 1.6 s.

### Under power loss

Commit 2d04e9b, seed 711, for 300 s with TLS and the short timers. Six VMs of two cores held three sites, each with four nodes, two gateways and three
etcd members, and no two of a kind on one VM. So one VM's cut struck two or three sites. There were eight such cuts, and three of all six VMs. Processes were started again 2 to 6 s later.

It passed every rule: 22,991 calls, 3,639 steps, 213,820 fields, and a census of 12 disks 150 s after the sweep. No log held a traceback.
Four reads took 100 s, each from the moment of a cut. That is the timeout of the check's own bare HTTP calls, which send no health checks.
A remote run counts as one endless fault, so it judges no rule that needs calm.

### What the check does not judge, tried by hand

At 8c9178e, on real clusters. The earlier table of what is not judged still stands.

| Promise in the docs | Trial | Result |
| --- | --- | --- |
| A rescue keeps every live step for `keep_aside` | An `extend` was lost, and the rescue came after the old expiry | Readable |
| `cleanup --save` gives shards back as GRIB | That rescue's orphaned 4+2 stripes, in six packings, with one disk lost and one shard damaged | All 144 messages, byte for byte |
| `as_of` and the lazy view keep their grid file | Four versions at two sites, before and after sealing and a kill of every process. The view at one site | The same cells and values |
| Any HTTPS client works | curl: TLS 1.2, HTTP/1.0, 33 MB up and down, slow readers, hang-ups, no authority, a cut upload | Right bytes or a clear refusal |
| Complex packing is exact before sealing | Six packings, with bitmaps and constant fields, before and after | The values of ecCodes |
| A restart in parts mixes no jobs | 60 random interleavings of three writers, after a job that died anywhere | No step ended mixed, but see below |

With `supersede` on the first step alone, 8 of 30 restarts got `Conflict`, because a fast writer sent the next step before the slowest had finished that one.
With it on every step, 4 of 30 ended with a step withdrawn. In two of those the next step was absent, though all its parts had been answered `pending`:
the late part discarded its own job's later ones. A mixed step can be read until that part comes. The docs now say how writers of parts pass it (2d04e9b).

### Changes to the checks, read again

| Change | As strict as before? |
| --- | --- |
| A hang within 20 s of two lost disks excuses slow resends of older steps (18e9af3) | No, but narrowly, and such a resend may need the hung disk. It no longer excuses reads or new steps |
| A subscriber's refusal during an outage on its way counts as right (f6cd0c1) | No. It is the rule that reads already had, and the loss of one process excuses nothing |
| Gateways get a first upload before the workload (46b3864) | No: it hides the slow start above, except after a restart |
| Planted bugs moved to the simulator (8f510e6) | Yes: one run must name the promise and the rule. All 11 were found on each of 12 fresh seeds |
| The test of a slow node counts 3 s as slow (1822907) | It demands the same of four nodes, but no longer tries the default threshold |
| Tests of expiry move the clock, and tests of copies turn sealing off | Their assertions are the same |
| An install may take 143 MiB, not 142 | One MiB looser, and still under the stated 150 MB |

Two more runs followed the last fixes but two, at 90509e2, and passed: seed 721 with etcd and TLS (29 faults, 9,852 calls), and
seed 722 with the embedded catalog under six kinds of fault, mostly to it (37 faults, 11,943 calls).

## The last runs before the third release

All are at 45aae82, on real processes. The three runs had 150 s of workload and four analysts, and ran side by side on a busy machine. No seed was run twice.

| Seed | Setup | Faults | Requests | Verdict |
| --- | --- | --- | --- | --- |
| 3101 | etcd, TLS, shared machines, short timers | 40 | 9,441 | Passed |
| 3102 | Embedded catalog, machines apart, default timers | 32 | 9,992 | Passed |
| 3103 | etcd, shared machines, short timers, `sealed_form: cubes` | 42 | 9,815 | **Failed: acknowledged steps were lost** |

Seed 3103 was stopped after 560 s, during `fill-site`. Its verdict comes from the record up to the sweep, without the census.
So no run here shows that cubes keep the promises.

### Seed 3103

The judge found 21 rules broken, under Saved, Snapshot, Exactly once, Never silently incomplete and progress. It found no wrong value.
The examples that were read all follow one `snapshot-rollback` at Kestrel. This reading comes from the logs and the code, and was not reproduced.

1. Nodes 1 and 4 were down, so new steps were saved on nodes 2 and 3.
2. All three etcd members and node 3 were set back, and the site was started without node 2.
3. The gateways waited for node 2, but only for `min(30 s, repair_after)` (`catalog/log/log_replicas.py`), which is 4 s with short timers.
4. They retired it 0.1 s before it was back, and wrote over its entries. It was then refused as being of another history, and status said so.
   Reads called the lost steps absent or left them out, and sequences were given out again.

The manual says that etcd bears one machine's snapshot, and that after restoring several, every node must start before the gateways. So this fault goes beyond
what the operator is told is safe. But the first promise does not list that assumption, the check draws the fault, and the manual gives the wait as 30 s whatever `repair_after` is.
With default timers this node would have been in time. By the code, one that is over 30 s late would not. Nothing points at cubes.
The gateways now [wait without a limit](retiring-nodes.md#with-etcd). The seed was then run five times, on shared machines and with cubes. None lost a step.

| Timers | Faults | Verdict |
| --- | --- | --- |
| Default | 12 of `snapshot-rollback` alone | Passed |
| Short | 13 of `snapshot-rollback` alone | Passed |
| Default | 32 of all kinds, without a snapshot | Passed |
| Short | 40 of all kinds | **Failed** on progress: one refusal during a third disk's hang took 2.6 s, where 2 are allowed. The machine had a load of about 30 on 8 cores |
| Short, with a load of 11 to 17 | 46 of all kinds | Passed |

### Upgrades from 5957533

`checks.upgrade` passed with etcd in shuffled order (seed 3104, 1,294 calls), and with the embedded catalog and gateways first (seed 3105, 1,032 calls). No call took over 0.8 s.

Two sites at different releases were tried by hand, without load or faults.

| Trial | Result |
| --- | --- |
| Download, extract, `all`, an area mean, listings and a subscription, through both sites, with both releases' clients | Passed. Fields and events were compared with what was sent. Listings and means were only checked to answer |
| Ingest at the other site, and other bytes for its keys | Saved, and `Conflict`, in both directions |
| `supersede` at the new site, of a run that the old site holds | A wrong answer, which is [now refused](attempts.md#receipts-and-sites-of-format-2). The receipt's `unasked` was empty, yet the old site's gateways served the superseded later steps, unmarked |
| `supersede` at the old site, of a run that the new site holds | Reads are refused through both |
| `withdraw` | Worked only from the old client, at the old site, for its own run. Otherwise it is refused, mostly with `Unavailable`, which suggests trying again. An old gateway refuses the new client's field `free`. Naming a `site` was not tried |
| The old site is upgraded | Both restarted runs then read rightly through both sites |

### What the check still does not judge

A search of `checks/` finds no use of declared schedules, quotas, grid files, the lazy view, `nearest` or `year_starts`.
No seed drew cubes, which were not yet the default. `declare` did what the manual says in one trial by hand, after a kill of every process.

## An independent check

These runs belong to [the independent audit](independent-audit.md). All are on real processes, and every run is listed. A restart resets a node's counters,
so `merged_bytes` was read from status each second. The last column counts how often it rose, and how often that was during a fault of the same site.

| Seed | Commit | Lake | Faults | Verdict | Merges |
| --- | --- | --- | --- | --- | --- |
| 3101 | 001795e | etcd, TLS, shared machines, short timers | 66 of all kinds | **Failed**: a site did not recover from `rescue`. Stopped during the sweep | 7, 3 |
| 3102 | 001795e | Embedded, shared, short | 77 of all kinds | Passed | 3, 2 |
| 3103 | 001795e | etcd, shared, default | 63 of all kinds | Passed | 3, 3 |
| 3106 | 001795e | Embedded, TLS, apart, default brakes, volumes of 128 KiB | 77 of all kinds | **Failed** on progress, once | 29, 13 |
| 3107 | Before 770339a | etcd, apart, short | `rescue`, once in each site | **Failed** in all three, as 3101 did. Stopped | |
| 3108 | Before 770339a | etcd, TLS, six nodes apart, short, volumes of 64 KiB | 59 of processes and disks | Passed | 295, 179 |
| 3109 | After 770339a | etcd, apart, short | 6 of `rescue`, 7 of `kill` | Passed | 1, 0 |
| 3110 | After 770339a | As 3106, on a less busy machine | 12 of `hung-third-disk`, 8 of `cut-link` | Passed | 10, 1 |
| 3111 | 447f6c7 | etcd, five nodes apart, default brakes, volumes of 64 KiB | 62 of all kinds | **Failed** on progress, twice | 141, 55 |
| 3112 | 07cb899 | etcd, TLS, apart, default | 31 of all kinds | **Failed** on progress, once | 2, 2 |
| 3113 | 07cb899 | Embedded, TLS, shared, short, volumes of 64 KiB | 56 of all kinds | **Failed** on progress, once | 6, 3 |
| 3114 | 07cb899 | etcd, shared, short | 40 of all kinds | Passed | 11, 8 |

The first four ran with a kernel that was built just before a change to the reads of slow disks.

**Seed 3101** broke the first promise. The gateways had stayed up, yet `cubelake rescue` said that they did not remember the catalog, and offered only to end every stream.
Since 9004f6a a gateway doubts an etcd that has restarted, and it gave that doubt as its own memory's. 770339a fixed it. The judge found nothing else before the sweep.

**Seeds 3106 and 3111 to 3113** broke one rule, and it is still broken. A step is sent again while a third disk hangs, and from 10 s on each try must be refused within 2 s.
Every such step was saved once the disk was back, and no answer was wrong. The audit's tightening plays no part, since no later fault was near.
In 3106, 3112 and 3113 the late refusals took 2.2 to 3.6 s, on 8 cores with a load of over 20, which four simulations shared. In 3111, on a busy machine of 32 cores, a gateway took 9.2 and 6.4 s to refuse,
and the second of those began 13 s into the hang. Load may explain the first three. We did not find the cause of the last.

`checks.upgrade` ran seven times, and killed nodes while the release's stripes were rewritten. It passed six times, with no failed call.

| Seed | Lake | The release's stripes that were left at each kill | Calls | Longest |
| --- | --- | --- | --- | --- |
| 3201 | Embedded, 5 nodes, 40 streams of 300 steps | 44, 26 | 1,430 | 1.3 s |
| 3202 | etcd, 7 nodes, 150 streams of 400 steps | 155, 112, 56 | 2,072 | 0.9 s |
| 3203 | Embedded, gateways first | **Failed** at its first gateway | | |
| 3204 | Embedded, gateways first, 30 streams of 200 steps | 33, 33, 3 | 1,517 | 0.5 s |
| 3205 | etcd, nodes first, likewise | 30, 17 | 1,528 | 0.5 s |
| 3206 | etcd, shuffled, likewise | 18 | 1,367 | 0.5 s |
| 3207 | Embedded, all at once from the first release | It has no stripes | 144 | 0.4 s |

**Seed 3203**, on 447f6c7, found that a new gateway took all of the release's nodes for down. e57c4af and 7e9baa1 had each added a field to the heartbeat, which those nodes refuse.
e440bff fixed it, and the last four runs are on that commit.

### The final commit

Three new seeds ran side by side on ba84984, for 240 s each and with all kinds of fault. They shared 8 cores with one simulation, and the load reached 91, so they made few calls.

| Seed | Lake | Faults | Steps | Fields | Events | Merges | Verdict |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 3121 | etcd, TLS, shared machines, default timers | 35 | 493 | 12,071 | 2,555 | 3, 3 | Passed |
| 3122 | Embedded, apart, short, volumes of 64 KiB | 53 | 620 | 19,684 | 3,106 | 23, 10 | Passed |
| 3123 | etcd, TLS, apart, short, volumes of 64 KiB | 45 | 513 | 7,943 | 1,540 | 24, 8 | Passed |

Nothing was changed for the third disk's rule, so these passes do not clear it.

### A reinstatement that does nothing

Of 18 simulated seeds with all faults on 001795e (931000 to 931018, less one that we stopped), 17 passed. **Seed 931009 failed, and the fault is still in ba84984.**

1. Lynx holds a step of attempt 1, and is down while Kestrel supersedes it as attempt 2.
2. Kestrel withdraws its own version, naming its `site`.
3. Lynx returns, and the step is reinstated before Lynx has hidden the old attempt.
4. The call succeeds, and the step stays withdrawn. By the code, `VersionChooser.unrivalled` takes Lynx's outdated version for one that was saved again.

On real processes at ba84984, a reinstatement up to 0.45 s after a link's return gave a receipt of 0 steps in three tries of three. From 0.6 s on it worked in three of three.
Repeating the call 6 s later brought the step back each time. So nothing is lost, and the receipt is true, but no error tells the writer to try again.
The judge takes the call as done, and reports a step that is left out. A likely cure is for the sites to exchange the run's record before they compare versions.

## After copies and sign-in were added

Every run is listed, and no seed ran twice. They shared 32 cores with other work, at a load of 20 to 45.

| Seed | Commit | Lake | Faults | Calls | Verdict |
| --- | --- | --- | --- | --- | --- |
| 3210 | 61c8bfe | etcd, TLS, isolated, shared machines, default timers | 35 | 11,691 | Passed |
| 3211 | 61c8bfe | Embedded, apart, short, volumes of 64 KiB | 56 | 14,783 | Passed |
| 3212 | 61c8bfe | etcd, TLS, isolated, apart, default brakes, volumes of 64 KiB | 52 | 13,470 | Passed |
| 3213 | 61c8bfe | etcd, five nodes, shared, short, volumes of 64 KiB | 76 | 18,720 | Passed |
| 3214 | de88362 | Embedded, TLS, isolated, shared, short | 65 | 17,412 | Passed |
| 3240 | 61c8bfe | A remote run of 30 s: etcd, TLS, six nodes, short. One site was killed | 1 | 1,400 | Passed |

`checks.upgrade` passed on 61c8bfe, from 5957533 with etcd in shuffled order (seed 3220). It made 1,651 calls, of at most 1.8 s, and killed a node four times while stripes were rewritten.

### Copies under faults

The check has no copies, so [a script](promise-check/copies.py) borrows its faults: killed and paused processes and sites, empty disks, and cut or lossy links.
Each run is copied again and again while its writer adds, withdraws, reinstates, corrects and restarts steps at any site. Then its source stays, expires or is withdrawn. Half the runs are a project's.
The script judges every download and event. A record with planted faults showed that it finds unknown bytes, doubled and hidden fields, and leaks.
It does not judge extractions, the order of different steps' events, or sealed sources in particular.

| Seed | Commit | Runs | Copies | Reads | Outsider's calls | Verdict |
| --- | --- | --- | --- | --- | --- | --- |
| 3230 | 61c8bfe | 6 | 287 | 1,556 | 115 | Stopped. The script's corrections named a higher attempt, which rightly hides the whole step. It still showed 1 to 3 |
| 3231 | 61c8bfe | 23 | 333 | 2,629 | 479 | **Failed**: 1, 2 and 4 to 6 |
| 3232 | de88362 | 66 | 741 | 3,629 | 726 | **Failed**: 1, 4, 6 and 7 |

In the last two, no read had wrong bytes, half a step, or a doubled or hidden field, and no outsider saw anything. Findings 1 to 5 repeat every time, without any fault.

1. A step is copied, and then one of its fields is corrected. Subscribers hear the whole step again, and the withdrawal twice. A late one may last hear that the live field is withdrawn.
2. A copy did not extend steps that were written at its target, so they expired after a copy that promised a year. 82aa736 fixed it.
3. A step lives only as a copy, since its source has expired. A restart at the source is then told without the withdrawal before it.
4. A run is moved as the manual says, by a copy and a withdrawal at the source. Subscribers hear every step withdrawn, and then again.
5. Without any copy, one field of a step is corrected and then the step is withdrawn. The event's key names only the corrected field.
6. A copy that meets a correction can end in `Conflict`, though the next call works: 5 of 1,074 copies.
7. A withdrawal that meets a copy's commit is heard as a withdrawal, a backfill and a second withdrawal: 2 of 160 tries. No read after its receipt had the step.

### Promises that the check does not record

| The manual's page | Not recorded |
| --- | --- |
| Simulations | Copies; a one-field correction followed by a withdrawal, as a subscriber hears it; declared schedules |
| Subscriptions | An event's `result`; the end of a stream of events when its token expires |
| Security | Quotas; `token list` and `readmit`; renewing certificates |
| Signing in | All of it: grants, renewal, changed keys, and a provider that is down |
| Requests | `nearest`, water years, portfolios, grid files and the lazy view |
| Limits | Refusals under a lasting overload, since the workload is too light |

## The last runs before the release with copies

Every run is listed, and no seed ran twice. Each had all kinds of fault for 240 s, with 12 analysts. The first two had four cores each, on a machine whose load was about 25, and the last had ten.

| Seed | Commit | Lake | Faults | Calls | Steps | Verdict |
| --- | --- | --- | --- | --- | --- | --- |
| 3260 | 89047fdf | etcd, TLS, isolated, apart, default timers | 44 | 8,450 | 1,494 | Passed |
| 3261 | 89047fdf | etcd, crowded, default brakes | 43 | 7,668 | 1,215 | **Failed** on progress, once |
| 3263 | 0833147f | etcd, TLS, isolated, shared, short | 70 | 16,852 | 3,200 | Passed |

`checks.upgrade --from-release` passed on 89047fdf, from 5957533 with etcd in shuffled order (seed 3262). It made 1,639 calls, of at most 1.8 s, and killed a node three times while stripes were rewritten.
The check also passed [under real power cuts](separate-machines.md#three-machines-a-site).

### Seed 3261

The judge charged a write of 19.2 s to a hung disk, which may cost 15. The write was saved, and no other rule was broken. The record and the logs show another cause.

| Seconds into the write | What happened at Lynx |
| --- | --- |
| 0.6 | The disk's fault ended. Other writes took under 1.5 s. |
| 2.0 to 8.7 | `clock-jump` struck the machine with both gateways, two nodes and an etcd member. It restarted them, as it does three times in ten. |
| 2.8 to 13.8 | No gateway listened, and all 33 tries failed. Every other write to the site waited too. |
| 13.8 to 19.2 | The last try was served. Orca had lost its catalog, and a wait of `site_deadline` for that site probably took 4 s of this. |

The judge takes a later outage's time off such a call, which here would leave 12.5 s. But `clock-jump` and `clock-skew` are `mild`, so they never count as an outage, even when they restart every gateway.
So this is a gap in the check, and it is still there. The cure is to record that restart as an outage. That excuses more, so it needs a review of its own.

One gateway logged a traceback as it was stopped: an `InvalidStateError` inside aiohttp, for a request that the shutdown had cancelled.

### Simulated seed 1200609

It failed on progress, and gives the same history on 0833147f. A one-field correction took 122.3 s, where a call may take 120. No other rule was broken.

The workload sends the correction at Lynx again and again, until Kestrel, which holds the step, has heard of it. For all but 2 s of the first 121.2, one of the two sites' gateways were down or cut off, or their link was cut.
Those 2 s began as Kestrel's gateways were started again. The correction was heard 1.1 s after the last cut ended.

This too is a gap in the check, and is still there. `_wait` in `judge/progress.py` discounts prompt refusals during an outage for a `Send` that needs every site, but not for a `Mend`.

## The last runs of version 0.4

[A list](promise-check/promises-of-0.4.md) has this version's promises, and says which of them no independent check judges. Every run on real processes is below, and no seed ran twice.
They had three or four analysts and no `--isolate`, on a machine whose load was mostly 50 to 90. The first two kept to kills and the faults of disks. [Open seeds](open-seeds.md#batches) has the simulator's batches.

| Seed | Commit | Lake | Seconds | Faults | Calls | Verdict |
| --- | --- | --- | --- | --- | --- | --- |
| 3401 | e4f42982 | etcd, three disks a node, short timers | 300 | 65 | 30,653 | **Failed** on two empty files: [1340](bugs/1340-empty-volume-stays-after-a-disk-error.md), since fixed |
| 3402 | e4f42982 | Embedded, three disks, short | 300 | 58 | 19,591 | Passed |
| 3403 | Just before 5202f9c6 | `--mirrored`, etcd, crowded, default | 200 | 21 | 5,873 | Passed |
| 3404 | The same | `--mirrored`, embedded, apart, default brakes | 200 | 47 | 5,368 | Passed |
| 3411 | 0e9a9f9b | etcd, three disks, short | 240 | 57 | 11,497 | Passed |
| 3412 | 0e9a9f9b | Embedded, TLS, shared, short | 240 | 68 | 11,740 | Passed |
| 3413 | 0e9a9f9b | `--mirrored`, etcd, shared, short | 180 | 58 | 3,790 | **Failed** on a mirror's `caught_up`: [1349](bugs/1349-caught-up-before-a-first-step.md), which is fixed |
| 3414 | 0e9a9f9b | `--mirrored`, embedded, three disks, short | 180 | 51 | 4,739 | Passed |
| 3415 | 28d253f8 | etcd, apart, short | 90 | 34 | 5,994 | Passed |
| 3416 | 28d253f8 | `--mirrored`, embedded, apart, short | 90 | 40 | 2,160 | Passed |

Only the last two runs, and 26 simulated seeds, came after the three small fixes of bd0aa7cf. Those two had seven kinds of fault: kills of processes and of sites, pauses, empty and old disks, and both kinds of cut link.
No run in this table, and no batch of seeds, has the later c06a1974.

## The runs before the release of 0.4

These came after the runs above. Every run on real processes is listed, and no seed ran twice. **The final source is 178e7131.**
All had short timers, four to eight analysts, and three or four cores of a machine whose load was 30 to 110. None had `--isolate`, since `nft` was not installed. Runs from 3503 on have the kernel's own threads for reads.

| Seed | Commit | Lake | Seconds | Faults | Calls | Verdict |
| --- | --- | --- | --- | --- | --- | --- |
| 3501 | d09790a8 | `--mirrored`, etcd, three disks a node | 150 | 39 | 3,233 | Passed |
| 3502 | dc446775, before its rebase | `--cached`, embedded | 150 | 34 | 5,947 | Passed |
| 3503 | 64af9220 | `--cached`, etcd, three disks, volumes of 64 KiB | 150 | 25 | 4,382 | **Failed** on space |
| 3504 | d63da222 | Embedded, TLS, shared, volumes of 64 KiB | 150 | 39 | 5,771 | Passed |
| 3505 | 70eff3df | etcd, three disks, volumes of 64 KiB, eight faults of disks and processes | 120 | 20 | 5,156 | Passed |
| 3511 | 2366304f | etcd, three disks, volumes of 64 KiB | 120 | 30 | 8,104 | **Failed** on recovery from `fill-site` |
| 3521 | 178e7131 | etcd, three disks, volumes of 64 KiB | 90 | 16 | 2,375 | Passed |
| 3522 | 178e7131 | Embedded, TLS, shared | 90 | 24 | 3,056 | Passed |
| 3523 | 178e7131 | `--mirrored`, `--cached`, etcd, shared | 90 | 23 | 1,493 | Passed |
| 3524 | 178e7131 | `--mirrored`, embedded, three disks | 90 | 23 | 2,341 | Passed |

No run lost a field or gave a wrong answer. In both failures [the check asks too much](open-seeds.md#the-judge-asks-too-much), and we did not change it.
In 3503 one job of sealing also reported "a shard was damaged as it was written", before any fault had damaged a file at that site. We did not trace that.
Cached copies served at least 2,700 fields in each of 3502 and 3503. [Open seeds](open-seeds.md#batches) has the simulator's batches, and [another page](checks-before-the-release.md) judges the changes to the checks.

We also ran 28 scripts that each reproduce a bug of 238e1e2e, once each and once with their controls. All passed: seven on sites and maps with the source of 3502, and the rest on f8662b8c.
R and NCO were not installed, so the script for them only looked for virtual datasets.
