# Restoring the fault checks

An audit of the history from 5a6c5d5 to 5957533 listed 19 places where a fault check had been made weaker. This entry says what became of each.
"As strict" compares today's check with the one before it was weakened.

| # | Weakened in | What was done | Commit | As strict? |
| --- | --- | --- | --- | --- |
| 1 | 46b3864: gateways were warmed | A gateway starts both its ecCodes processes before it opens its port. `warming.py` is gone. [Below](#seed-714) | 8f1151e, 4134d7d | Yes |
| 2 | d7b5533, abe602f, 18e9af3: any delay of a resend was excused while a third disk hung | Each try is recorded. From 10 s after the hang began, each must be refused within 2 s. `hung-third-disk` causes the case on purpose. [Below](#the-third-disk) | 4134d7d, 590c28d, df21300, 75ac658 | As the audit asks: only a prompt refusal is excused. That includes reads, since no other disk has their bytes. The first rule had no excuse at all, and no lake could meet it |
| 3 | 93054c4, 1822907: the slow node's test | A mark carries the seconds that the write took, and the slowest node is left out first. The test has four nodes, the default threshold and its first assertion | a696305 | Yes. It still turns sealing off, to count copies: see row 15 |
| 4 | 83cf74f: a site rested after five kinds of slip | The sleep is deleted | 4134d7d | Yes |
| 5 | 53a27d5, 271b3e3: refusals in an outage left the 50% share | A refused write needs an outage of its own site, or a disk there that hangs or fails while it runs. `storage_full` needs a full disk there. Before, any fault in the site would do. Half of the calls that no outage forbids must be served | 4134d7d, a2b759f | As the audit asks, and stricter for each call. Refusals that an outage demands are left out of the share. They used to count as served |
| 6 | f6cd0c1: so did subscribers' refusals, and faults began later | Every refused call needs a fault that can part it from a site that it needed. Faults begin 5 s after the workload again. The first 20 s no longer excuse calling a site unreachable. A bare HTTP call that the end of the run catches gets no further try | 4134d7d, a2b759f | As in row 5 |
| 7 | 4cdf8e2: any fault anywhere excused a refused `Follow` | The fault must be able to part the entry site from some site, by `may_part` | 4134d7d | Stricter than it ever was |
| 8 | 7f3f5ae, 271b3e3: simulated sites rested 3 s | 1 s in every seed | 4134d7d | Yes |
| 9 | ecebaf2: brief steps were not replayed, contradicted or overlapped | All three are back, and a contradiction may be on any grid. A step that is saved anew is owed for its new lifetime. In such a stream, receipts and events must agree on each number's day. Other bytes may be saved only for a step that may have expired | 7752110, 8b0bbf7, b4265e9 | **Nearly.** Once a step has been saved again under a new number, which could not happen before, the workload no longer extends that stream |
| 10 | c5ca531, 543dccd, 53843b5: a replaced step could go untold, or come late, near any fault | The lake now waits for a silent site before it tells a restart, a withdrawal or a backfill. No fault excuses a late step, and there is one reading of the events. [More](judging-attempts.md#subscribers) | 7a6cfb3, 544e2eb | **Nearly.** A step that a silent site both saved and withdrew with `site=` may go untold, once its replacement has been told |
| 11 | 4b9e1d0: a lone reachable day could be whole or not | It must be whole if its own stream has another step, or if the entry site had 6 calm seconds to hear of one and no fault since. It must not be if no other step had been sent. For `Extend`, the rules already allowed one verdict, which a test now shows | 028023f, 216d216 | **Yes.** At first both verdicts passed where the faults did not decide whether the gateway had the summary. But a reduction's basis carries those summaries to the client, so the check now records them, and demands the one verdict that they imply |
| 12 | e1ac473: any `conflict` ended "a step cannot be saved" | Only one for which a rival exists | 4134d7d | Yes |
| 13 | 929bd8f, db0de0a, fd8c845, c5ca531: narrow exemptions | Nothing, as the audit says | | Unchanged |
| 14 | 4badc0a: no brake on the clean-up | Half the seeds have the default `cleanup_share`, `keep_aside` and `repair_after`. [How](faults-of-machines.md) | 4134d7d | Yes |
| 15 | 3f85d0d, 3d419d8, e566f4b, 93054c4: sealing was off in about 20 tests | `tests/cluster/failures/test_sealed_faults.py` has 14 tests on shards, among them the hung disk, lost fields and a node that is given up | 83751d9, c5c56e4 | Yes, for the faults that those cover |
| 16 | 35b1b81: space was awaited | `seal` waits for replaced stripes, and the test asserts the space at once | 83751d9 | Yes |
| 17 | 5551ea7: one worker on two cores | Two workers | 32f7e87 | Yes. The promise checks, planted bugs and recovery tests passed side by side on two cores of a busy machine: 22 tests, one run. The whole suite was not run that way |
| 18 | c69417a, 9e64345, 4db2492, c7f81cf, 8f510e6: planted bugs got an easier lake | All 11 bugs against the promises are planted in real processes again, with two gateways and the tests' usual timers. In the simulator they no longer get a 12 s cut or slow heartbeats. One seed in ten never seals. No planted bug turns sealing off | 028023f, d2c59a7 | Yes. The real runs hold three or four bugs each, and each must be named by its own rule. Two old bugs of copies [show only in seeds that never seal](#bugs-of-copies) |
| 19 | 57c05d2: an install could take 143 MiB | The limit is 142 again. The wheel has no C sources or debugging symbols, and the map's data is gzipped | 32f7e87, b152af8 | Yes. The largest install, on the lowest versions, went from 143.2 to 141.6 MiB. New code has since used most of that margin |

The planted deletion of a last copy showed in only three of six seeds, because repair could happen to choose a disk that had the copy.
That bug was then made to repair only from a holder that is up, which has [since been undone](last-storage-seeds.md#checks-that-were-restored), with what was left of rows 2, 14 and 18.

One more change came with row 9. The sweep's poll of a stream now asks until a reply is empty, since a reply may end before a step that was saved again.
It must still hear every step. And a null in CoverageJSON, which may be a missing cell or no field, no longer counts as the end of a series when holes are looked for.

## Later weakenings

| Weakened in | What was done | Commit | As strict? |
| --- | --- | --- | --- |
| 5d05104: the third disk had 13 s to be marked | 10 s again. [Below](#the-third-disk) | df21300 | Yes |
| 07fc6db: `checks.upgrade` began at 5957533 | With `--order all-at-once` the first release writes a lake, which this one must open whole and go on with. The stored lakes of format 1 were always tested. By default the check now begins at the first release again, and rolls under load to 5957533 and then to this one | 8dee7df | Yes. It makes the same demands of two rolling upgrades as it did of one |
| 544e2eb: any fault in the client's first site excused a lower attempt | The record names the site that answered. That site must be parted from the one with the higher attempt, which the third promise allows | 83eb56a | Stricter. The simulator's seed 850004 then showed a site that delivered a lower attempt while it held a higher one |
| 58cbaa0, 9d14a62: four tests lost their node after the start | Each starts without the node, or with the foreign disk, again. The site must wait and name it. The test then goes on as before | d51f6a4 | They no longer demand that such a site serves. It must not, since it cannot rule out a snapshot |
| `MAY_DESTROY` listed `shards/building.py` | Only its call `scratch.truncate` is allowed now | 86f0d08 | Yes. The call frees nameless files that a traceback may keep open. No thread uses them by then, and none is mapped |
| 60a6c5b: a change's refused tries during an outage do not count as its wait | Nothing | | No. A withdrawal needs every site, and outages can follow each other for over 120 s |

## Bugs of copies

Three planted bugs used to turn sealing off. These runs have it as the seed's timers say, on machines apart.

| Bug | With `--timers short` | With `--timers unsealed` |
| --- | --- | --- |
| `last_copy_deletion` | Found by 3 seeds of 3 | 3 of 3 |
| `dropped_repairs` | 0 of 3 | 1 of 3 |
| `overlapping_repairs` | 0 of 3 | 1 of 11 |

With short timers a copy is sealed within seconds, which is before a dropped or doubled repair can show.

## Seed 714

On 66ae98d a write took 18.8 s during a hung disk, of which the hang explained 4.5 s. The guess had been the cold start of a restarted gateway, but no log proved it.

We ran the seed on that commit again, with a line for each call that waited over 0.3 s for an ecCodes process. Real processes do not repeat, so the faults are the same and their timing is not.

| Cores of a busy machine | Verdict | Calls that found no process ready | Median wait | Longest |
| --- | --- | --- | --- | --- |
| Three | Passed | 55 | 3.0 s | 14.3 s |
| Two | **Failed** by the same rule | 49 | 4.6 s | 17.0 s |

In the second run `lynx-gateway-1` was restarted 11 s before the disk hung, and had passed its health check. Two writes then took 31 s.
That gateway's first calls waited 15 s for a process to name their fields, and then 9 to 10 s for one to decode them. The hang accounts for no more than the other 7 s.

A gateway had two pools, one to name fields and one to try decoding, and each started its first process at its first call. So one upload could wait for two starts in a row,
at a gateway that had called itself healthy.

| Option | Verdict |
| --- | --- |
| Start them with the gateway, and answer 503 on `/v1/health` meanwhile | Not enough. Clients ask for health only after a gateway has failed them |
| **Open the clients' port only once both are ready** | Chosen. Clients go to the other gateway meanwhile. The processes start while the catalog loads |
| One pool for both jobs | Not tried. A long decoding would hold up naming |

It costs a gateway that never takes an upload two idle processes, of 180 and 70 MB resident, and about a second at its start. A process that crashes is replaced at once.
The test lets no process start once the gateway is healthy, and fails without the fix.

Nodes started their ecCodes processes at the first large field whose packing needs them. In the first run that took up to 12 s. Starting one with every node would keep 70 MB idle on hundreds
that never need it. So a node whose process is not ready starts it in the background and declines, and the gateway fetches that field and tries it with its own.

## The third disk

The audit asked the lake to refuse a resend as soon as the disk that it needs is marked. It turned out that it already did. The 15.1 s of seed 10095 were probably the Python client,
which tries for 20 s and says nothing. With each try recorded, one resend was first refused 9.0 s after the hang began. Its next 31 tries were refused at once,
and it was saved when the disk came back. So the cure was in the check, which now tells a prompt refusal from a delay.

The bound for marking the disk was 10 s at first, taken from the short timers. Under the default ones seed 810066 marked it after 10.5 s, and refused 0.07 s later.
The bound was then raised to 13 s, which was wrong. It is 10 s again: a node probes its disk every second, not every two, and gives a write 7.5 s, not 10. With two heartbeats that makes 9.5 s.
The price is that a disk whose one sync stands still for 7.5 s counts as down until it answers.

Three seeds with default timers and 34 hangs then had one finding, which was the judge's mistake. A resend was refused at once throughout one hang. A second after its end another disk hung,
and a try waited 5 s for that one. It was charged to the first hang. Each hang now has its own 10 s.
Seed 850010 showed the same with gateways that were paused a second after the hang. A try that such a later outage holds up is no longer charged to the disk.

Two seeds with only `hung-disk` and `empty-two-disks` had 41 such faults, and passed. To be sure of meeting the case, `hung-third-disk` resends a step itself.

## Slow nodes

A write that takes ten times as long as its fastest copy, and over 0.25 s, marks its node for a minute. With two of four nodes marked, too few were left, so the marks were ignored
and steps stayed on a node that took 8 s. Raising the threshold, as the test did, only moves the problem. Ranking the marks needs no second threshold.

## Subscribers, brief steps and reinstatements

The [independent audit](independent-audit.md) still found three of these checks weaker than before.

| Was weaker | Now |
| --- | --- |
| Row 9: a stream with a step that was saved twice was not extended, and its events' `expired` was not judged | It is extended by dates. Each saving has its own sequence, whose receipts say when it may expire, and a later saving proves that it has |
| Row 10: a step that was saved and withdrawn behind a cut might go untold | The allowance is gone, since subscribers [now wait](order-near-faults.md#waiting-for-every-silent-site) |
| 1aa0d10: no reinstatement brought back parts of two versions | The judge knows both parts, and writers do this on purpose. In 3,000 drawn runs, 804 of 1,394 reinstatements were such. 13 still name their variables, since the record cannot say whether an attempt replaced the older one |

With these rules, 141 new seeds of 200 s broke none about records, projects or subscribers. One of them failed by a fault of the simulator's sockets.
379 seeds of 80 s with only cuts, pauses and kills found [half a step](attempts.md#a-part-that-formed-a-step-alone) and [a wrong `Conflict`](attempts.md#a-record-that-comes-during-the-upload).
Only the last 112 of those had the planned reinstatements. Short seeds with few kinds of fault ran about five times as fast, and found more.

## The size of an install

Row 19's limit of 142 MiB stands, and `scripts/check-installs` fails it again. On the lowest declared versions a plain install takes 142.8 MiB, and on the newest 133.
The client needs psutil, 2.4 MiB, only for the machine's memory, so that is the next thing to shed.
