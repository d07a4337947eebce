# Breaking the explicit rules

A model that had written none of the new rules for attempts, versions, subscriptions and schedules tested them on real processes.
It found nine faults, which are fixed. It fixed three of them itself, and one that another model found, so nobody independent has checked those four fixes.

## The promises

| Promise | The record breaks it if |
| --- | --- |
| Saved | An acknowledged field is gone, and no call could have hidden it. A release never can |
| Stated expiry | No copy lasts as long as a receipt or an extension said |
| Exact | An answer has values that nobody sent, or those of a refused upload |
| Hidden is hidden | A field is served after its withdrawal, correction, rerun or restart was acknowledged |
| Whole steps | An answer has part of an upload's step, or a step of two attempts |
| No rivals without an outage | A read gets `Conflict`, though every upload could ask every site |
| Snapshots | `as_of` gives other fields, or is refused before any has expired or been released |
| Exactly once | A field is told twice, is withdrawn untold, or ends unlike the lake's. This holds for a subscriber that keeps resuming, and for a late one |
| Never silently short | A field is neither delivered nor listed |
| Sound calls work | A call is unavailable with no fault near it, or a process crashes |
| What is due | The order or the sites of the same uploads change what is missing |

## Method

**Races.** Three sites had two gateways and three nodes each. Each episode had a run of its own, with three days and three parameters.
It made a few calls in turn, and then two to six at once, beside a reader and a subscriber. After the faults every process was killed, and all was read again, reinstated, and read once more.
The judge holds each answer against the calls that overlapped it. It has no model of what an upload must be refused for.

| Seeds | Catalog | Episodes | Changing calls | Reads | Events | Faults |
| --- | --- | --- | --- | --- | --- | --- |
| 1, 3, 5, 7, 9, 11, 13, 15 | SQLite | 2,206 | 13,822 | 46,263 | 23,508 | 81 |
| 2, 6, 8, 14 | etcd | 925 | 5,821 | 20,464 | 10,077 | 94 |
| 16, after the fixes, at c8af2d8f | etcd | 302 | 1,925 | 6,802 | 3,201 | 23 |
| 17, after the fixes, at 137b0a36 | SQLite | 263 | 1,672 | 5,355 | 2,735 | 20 |

Of the 218 faults, 101 cut links, 68 killed or paused gateways, 16 hit nodes or their disks, 8 hit etcd members, 17 hit whole sites, and 8 were forced sealings.
In seed 9, 130 episodes began on a lake of the previous release. There were 2,156 releases, and none lost the last copy of a field.
Seed 17 broke no promise, and seed 16 only by [995](bugs/995-withdrawal-races-a-rerun.md). Both sides of an outage sometimes saved rivals, as the manual allows.

**Long runs.** The outside recorder of the previous release was changed to call `restart` and `release`. It adds sealing, expiry, flipped bits and rewound disks, with one writer for each run.
Four records, two on each catalog, had 4,515 writes, 8,215 reads, 16,253 events and 72 faults. Three broke no rule, among them the last, at c8af2d8f.
The other had 12 reports. Two were a cut-off site serving its old attempt, and one was a restart that the manual refuses. Nine were half steps, and in the four that were read, the judge took two members for one step.

**Sentences.** 231 checks followed the manual's rules through Python, the shell, HTTP and the previous release's client. 92 more covered cuts, expiry and lost disks. Three of those failed, since they allowed no second announcement after rival versions, which the manual does.
70 sets of fields were saved in order, shuffled over three sites, and moved. Each request found as many missing in all three.

**Old scripts.** At fb1fe201 or just after, 57 of 74 passed. Of the rest:

- 14 use `supersede`, a move by `withdraw(site=)`, or parts with no attempt, which are refused on purpose. With the calls translated, 10 pass, one demands an abolished rule, and three were not translated.
- One demands that `--follow` saves a forecast's last step without `--fields`, which was changed on purpose.
- Two fail in the same way on the previous release.

## Finds

| What happened | Page |
| --- | --- |
| A replay raced a release, and its receipt promised 50 days for a field that lasted two | [844](bugs/844-replay-races-a-release.md) |
| An upload became a readable copy of a withdrawn version | [843](bugs/843-upload-keeps-a-withdrawn-version.md) |
| Behind a cut, a step became half of one attempt and half of another, and was called whole | [834](bugs/834-half-a-step-behind-a-cut.md) |
| A request got fields that an acknowledged restart had hidden | [960](bugs/960-restart-unheeded-by-a-request.md) |
| The same bytes went to a second site behind a cut. A release as the link returned made subscribers hear them twice | None |
| `reinstate` raced an upload, and left rivals with no link cut | [961](bugs/961-reinstating-races-an-upload-after-an-upgrade.md), [963](bugs/963-reinstating-races-a-waiting-upload.md) |
| A snapshot from during a reinstatement was refused for good | [841](bugs/841-snapshot-during-a-reinstatement.md) |
| A read during a correction got `Conflict` | [842](bugs/842-correction-looks-like-a-rival.md) |

Two more were fixed later: a withdrawal that raced a rerun left half a step ([995](bugs/995-withdrawal-races-a-rerun.md)), and a saved upload got `Conflict` ([996](bugs/996-saved-upload-gets-conflict.md)).

## What was seen and left

- A rerun with an unchanged field can leave a step at two sites. While one is silent, a partial answer has half the step, and lists the rest.
- `restart` takes no open end for `time` or `month`.

## Wrong guesses

- Racing releases looked the most dangerous, and gave no fault. Three finds came from an upload that trusted an answer which had grown old.
- Equal delays hide those. The window is the wait for the slowest site, so from seed 3 on each link's delay kept changing between 2 and 500 ms.
- The first fix of 960 made three snapshots fail in the next records, and the first test of 963 passed without its fix.

## Not checked

- Power cuts, wrong clocks, full disks, TLS, more than three sites, and races during a rolling upgrade.
- Races on members, levels, forecasts, projects or large fields. Only the long runs had those.
- `withdraw(site=)` between rivals in a race, and resuming by a sequence under faults.
- Whether a subscriber hears a field twice where two uploads of other bytes overlapped. The judge then checks only the last word.
