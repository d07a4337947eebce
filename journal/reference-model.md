# A reference model of the explicit rules

**The problem.** The old model had learnt the lake's guesses, excused three known cases, and never wrote at a silent site. Format 5 replaced those guesses.

**What we did.** Someone who had not read the new source rewrote [the model](../checks/histories/README.md) from the manual. Each kind of disagreement was shrunk, and led to a fix of the lake, a sentence in the manual, or a correction of the model.

## The options

| Question | Chosen | Not chosen |
| --- | --- | --- |
| A sentence has two meanings | The model keeps both, mostly for a whole history | Copying what the lake does, which checks nothing |
| What a subscriber hears | One exact list for each key | The old optional repeats, which version identity made needless |
| Keys that both sides of a cut changed | Counts, and the last event | One order, which the manual does not give |
| How to draw cuts | An upload is often repeated on the other side: 184 changes at the silent site in 500 histories | Independent calls: 60 in 400 |

## What it found

All of these are fixed.

- A release freed superseded fields that no other site had, and so ended the snapshot that undoes a restart.
- A site that came back hid bytes equal to the new attempt's, and subscribers heard them three times.
- A late subscriber heard a correction before the reinstatement that it corrected.
- A release counted as a restart, so a withdrawn variable was not missing from `param=all`.
- A forecast's superseded steps were called absent, and its snapshot gained gaps.
- Fields were called `mixed` with no cut, in two ways.
- A higher attempt that repeated one rival hid both, and a part could change a step that its attempt had saved.

The promise check also found a step that was announced several times, once it had expired and been sent again.

## The long runs

The goal was 5,000 histories with no disagreement. **It was missed.**

| Run | Commit | Result |
| --- | --- | --- |
| `checks.histories --seeds 60001:65001`, in batches of 500 | The newest for each batch, from c0acd83a to ea1ee6c7 | 28 of 5,000 disagreed |
| `checks.histories --real --seeds 50001:50101` | bfb8ba42 | 2 of 100 disagreed. Both now agree in the simulator |
| `checks.histories --real --seeds 51001:51101` | adb6e594 | All 100 agreed |
| `checks.simulation --seed 201 --seeds 28 --seconds 60` | 88077128 | All kept the promises, through 383 faults and 67,674 calls |

The 5,000 made 1,852 changes at a silent site, 3,809 restarts and 915 releases, and 978 were forecasts. They left out 449 calls, most of them parts of two times at once.
Nine of the 28 were the false `mixed`, and 14 agree since the model was corrected. These five were left. `--seeds N:N+1` plays each.

| Seed | What happens |
| --- | --- |
| 62643 | A snapshot lists fewer gaps once a later restart covers an expired step. Its values are right |
| 63273 | One call reinstates steps at two sites, and a resumed subscriber hears them out of time order. [Fixed](bugs/1000-reinstated-steps-out-of-order.md) |
| 64592 | A correction settles two rivals, and the step is withdrawn. A resumed subscriber hears that, and then an expired backfill. [Fixed](bugs/1001-backfill-after-the-last-withdrawal.md) |
| 64084 | A variable with no number is called `mixed`, though the attempt behind the cut sent only the bytes of a withdrawn field. [Fixed since](bugs/992-withdrawn-bytes-mix-a-step.md) |
| 63009 | One attempt sends a step's parts to two sites, and the last part at the second gets a `Conflict` that the manual does not give. [Fixed](bugs/997-last-part-refused-for-another-member.md) |

## Wrong guesses

The model's mistakes were nearly all about uploads with no number and about rivals. It took attempt 0 for no number, let a low number pass `replace`, and read "version" as one field's where the lake means a step's.
Those are the manual's hardest sentences. New kinds of disagreement still came about once in 500 histories at the end, so more remain.

Commands on older pages of this journal that say `supersede` or `job=` need commit 238e1e2e.

## Since then

The five seeds above were the lake's faults, and are fixed: bugs 992, 997, 1000, 1001 and 1040.

| Run | Commit | Result |
| --- | --- | --- |
| `--seeds 70001:71001` | fbd8adae | 3 of 1,000 disagreed. Two were the lake's faults, and 70072 led to a new sentence in the manual |
| `--seeds 73001:74001` | 10783e39 | All 1,000 agreed |

One history that was drawn with more cuts disagreed. The lake let attempt 1 add a variable beside attempt 0's field, whose rival had no number and ranked higher.
The lake ranks keys, and the model ranked versions, as the manual read. Ranking versions would need each stored field to say whose it is.
So we changed the manual and not the lake. It now says that rivals share their key's rank, and the model follows it.

On 035c30ed, which has prepared selections and reads a copied run once, all 600 of `--seeds 74001:74601` agreed.

On d3b03801, four of the 2,000 of `--seeds 75001:77001` disagreed. These and the later ones are in the second table.

| Run | Commit | Disagreed |
| --- | --- | --- |
| `--seeds 80001:81001` | 37461c06 | 0 of 1,000 |
| `--seeds 81001:82001` | 5610141d | 0 of 1,000 |
| `--seeds 82001:84001` | 72556f25 | 3 of 2,000 |
| `--seeds 84001:86001 --length 20` | a3c85f1a | 5 of 2,000 |

| Seed | What happened | What changed |
| --- | --- | --- |
| 75531 | A variable expired, and a higher attempt sent it again behind a cut. The rest of the step was called `mixed` | The model. The manual says so, wherever the expired field lay |
| 75672 | `all` did not list a withdrawn field outside the span, whose copy had expired | The manual and the model: a withdrawn field is no expired half of a step. But the span was wrongly short, which was [bug 1150](bugs/1150-restart-at-one-site-hides-gaps.md). The model had let any restart reset a schedule, and is now stricter |
| 75981 | A receipt counted a rival twice, since both an attempt and an order hid it | The lake |
| 76610 | A part was refused where its site had only a field with no number | The lake |
| 82520 | A correction took an expired field off the list of missing ones | [The lake](bugs/1151-reasons-drop-a-missing-field.md) |
| 82933 | A withdrawn variable was not due from its declared start | [The lake](bugs/1152-withdrawn-variable-loses-its-declared-start.md) |
| 83167 | The fix for 76610 let a part add a member | [The lake](bugs/1153-part-adds-to-a-saved-step.md) |
| 84338 | One member's withdrawn steps hid another's late start | [The lake](bugs/1154-withdrawn-member-hides-a-late-start.md) |
| 84778 | A withdrawn field expired before `reinstate`, and its snapshot ended | The model. By the manual, it does not come back |
| 84192, 85517 | Both sides of a cut saved equal bytes, and a subscriber heard of them again after their withdrawal | [The lake](bugs/1155-equal-bytes-confuse-a-subscriber.md) |
| 85321 | Equal bytes from behind a cut kept a late subscriber from hearing an earlier withdrawal and reinstatement | [The lake](bugs/1155-equal-bytes-confuse-a-subscriber.md) |

For bug 1150 we weighed never resetting a schedule. That is the simplest rule, but a job that restarts with other output would be refused until it declared that.

## Longer histories, and maintenance

| Run | Commit | Disagreed |
| --- | --- | --- |
| `--seeds 100000:100800 --length 20` | e4f42982 | 3 of 800 |
| `--seeds 103000:106000 --length 20` | 99c3f1fc | 9 of 3,000 |
| `--seeds 110000:113000`, stopped when the model changed | Just before e8ae6766 | 2 of the first 600 or more |
| `--seeds 130000:130600 --mirrors --maintenance` | Just before 4c484d8c, with its change | 4 of 600 |
| `--seeds 140000:142000` | 617777de | 0 of 2,000 |
| `--seeds 150000:152000` | e72337fa | 1 of 2,000 |
| `--seeds 152000:153200` | 6dd13115 | 0 of 1,200 |
| `--seeds 160000:161000` | 4b6baeb0 | 1 of 1,000 |
| `--seeds 162500:165000 --mirrors --maintenance` | 11cd3067 | 7 of 2,500 |
| `--seeds 170000:170100 --real` | 11cd3067 | 0 of 100 |
| `--seeds 170000:170400 --mirrors --maintenance` | The source of bd0aa7cf | 1 of 400 |
| `--seeds 180000:180800` | bd0aa7cf | 0 of 800 |
| `--seeds 180000:185000`, with those 800 | cb1e0f80 | [3 of 5,000](bugs/1450-three-histories-disagree.md) |

The goal of 5,000 that agree on the last commit **was missed**.

| Seeds | What happened | What changed |
| --- | --- | --- |
| 90782, 91070, 100167, 100470 | A lower attempt's restart repeated a withdrawal | [The lake](bugs/1300-lower-restart-repeats-a-withdrawal.md) |
| 100219 | Withdrawn rivals stopped a choice between others | [The lake](bugs/1301-withdrawn-rivals-stop-a-choice.md) |
| 103042 | An expired rival was told last | The lake, [twice](bugs/1303-passing-over-skips-a-new-version.md) |
| 105282 | A refused part dropped one that waited | [The lake](bugs/1304-refused-part-drops-a-waiting-one.md) |
| 105871 | A withdrawn field returned beside an attempt's new bytes | [The lake](bugs/1306-withdrawn-field-returns-beside-new-bytes.md) |
| 130186 | A mirror did not copy again what a restart had hidden only there | The lake (bug 1320) |
| 103036 | An attempt superseded a silent site's withdrawn field | The model, by the manual |
| 103791, 104674, 105669 | A replay raised the rank of both rivals | The model, by the manual |
| 103649, 105123, 110233, 110618 | They agree since the model lets a cut come before other sites hear of a new step | The manual and the model |
| 130005, 130028, 130427 | The model asked more of a site in maintenance than the manual does | The model |
| 160155 | Two restarts in one entry repeated a withdrawal | [The lake](bugs/1307-two-restarts-in-one-entry.md) |
| 162766 | A closed site's hidden rival was told again | [The lake](bugs/1308-closed-sites-rival-is-told-again.md) |
| 162680 | A mirror skipped what had just been released | [The lake](bugs/1309-mirror-skips-what-was-just-released.md) |
| 162693, 163709 | A delivered step is also listed as unreachable | [The lake, later](bugs/1310-delivered-step-is-called-unreachable.md) |
| 163188, 163984, 170073 | A closed site holds back events | [The lake, later](bugs/1311-closed-site-holds-back-events.md) |
| 163925, 200137 | A closed site's equal bytes count as a rival | [The call is refused](bugs/1345-closed-sites-version-counts-as-a-rival.md) |
| 151362 | A higher attempt's last part discards a waiting part, and is then refused | The model, in edf7247a |

The model's author judged each of its changes from the manual.
Two causes had the same form: what a subscriber has heard was read from something that could still change, an epoch or [an account's forecast](bugs/1343-returning-site-reorders-changes.md).
Histories of 20 calls found a new fault of the lake about once in 800, so more probably remain among them.

## More histories with mirrors and maintenance

All of these have `--mirrors --maintenance`. The goal was 2,000 in a row that agree. **It was missed**, and more faults probably remain.

| Seeds | Commit | Disagreed |
| --- | --- | --- |
| 230000:231000 | Just before 83eaa024, with its rule for subscribers | 0 of 1,000 |
| 231000:233000 | bc23e472, with the change of 3af26fc5 | 6 of 2,000 |
| 233000:235000 | Just before a6219cc2, with its change and 6644e8c7's | 2 of 2,000 |
| 235000:235300 | Just before 178e7131, with its change and the fix of bug 1621 | 0 of 300 |

| Seed | What happened | What changed |
| --- | --- | --- |
| 231306 | A withdrawal after a reinstatement was not told | [The lake](bugs/1520-withdrawal-after-a-reinstatement-is-not-told.md) |
| 232911 | A release handed over too short an expiry | [The lake](bugs/1521-release-forgets-a-mirrors-expiry.md) |
| 231414 | A correction did not inherit what a mirror was about to add | The model, in 446e9b5f |
| 231813 | A mirror copied back the bytes that a restart had hidden | The model, in 0d2b2847, and later [the lake](bugs/1621-restart-hides-a-replayed-copy.md) |
| 232122 | A mirror copied an overdue step before its returning site expired it | The model, in a6219cc2. It now allows either outcome |
| 232334 | A returning mirror added a field to a step that had just expired | The model, in a6219cc2. A field that is new no longer counts as the step's other half |
| 233390 | A mirror waited for a closed site's equal bytes | [The lake](bugs/1522-mirror-waits-for-equal-bytes.md) |
| 234768 | A correction's copy was told too early | [The lake](bugs/1523-copy-overtakes-what-it-corrects.md) |

Seed 232911 agreed on a later commit before anything was fixed, since the timing had moved. A scene showed that the fault was still there.

## More cuts

The last two runs changed `drawing.py` in a copy. Every history had two or three sites and could be cut. The weights were 5 for a cut, 3.5 for a withdrawal, 1 for a release, 0.3 for `extend` and 0.2 for `declare`, and `partly` came twice as often. So their seeds do not play as they are.

| Run, each with `--length 20` | Commit | Disagreed |
| --- | --- | --- |
| `--seeds 210000:211200` | c58878a0 | 1 of 1,200 |
| `--seeds 211200:214200` | Shortly before 8b1d0b04 | 3 of 3,000 |
| More cuts | 3297433e | 4 of 1,500 |
| More cuts, other seeds | The source of a6a34a6e | 4 of 2,000 |

On real processes, all 100 of `--seeds 215000:215100` agreed on 9b21dde9. A first try had crashed, because a writer's thread met a half imported xarray. That commit is its fix.
All 2,500 of `--seeds 216000:218500` agreed on 9b21dde9 with the change of 209f7755.

| History | What happened | What changed |
| --- | --- | --- |
| 210144 | A repeat with `replace` outlived its expiry | [The lake](bugs/1450-three-histories-disagree.md) |
| 211380, and one with more cuts | Reinstated steps came out of order | The lake: bugs [1501](bugs/1501-order-waits-for-a-second-copy.md) and [1503](bugs/1503-rival-pulls-a-reinstatement-ahead.md) |
| 212269 | Equal bytes were withdrawn and told again | The lake, by the fix of bug 1311 |
| 213145 | A copy missed a rival | [The lake](bugs/1502-copy-picks-one-rival.md) |
| Three with more cuts | The lake refused what the manual refuses | The model, in a6a34a6e |
| Two with more cuts | A subscriber missed new bytes, or heard an expired rival early | The lake: bugs [1504](bugs/1504-new-bytes-are-never-told.md) and [1505](bugs/1505-expired-rival-overtakes-a-withdrawal.md) |
| Two with more cuts | The lake follows rules that the manual lacks | See [bug 1506](bugs/1506-two-rules-that-the-manual-lacks.md) |

**The common cause.** Most of the lake's faults were in the merge of logs for subscribers. Its rules of order hold for one field, but it tells a whole change at a time, which has many. After a cut, two fields of one change can ask for opposite orders, and bugs 1500, 1503 and 1505 each broke such a circle at the wrong place.
Telling a change in parts would end the circles, but a position would then have to name fields. We did not try that. With more cuts, a new fault of the lake still came about once in 1,200 histories, so more remain.

## The final source

On 178e7131, all 5,000 of `--seeds 250000:255000` agreed. With `--mirrors --maintenance`, one of the 600 of `--seeds 257000:257600` disagreed: the lake [refused a late part](bugs/1642-late-part-is-refused-in-maintenance.md).
Several changes to the model came before these runs, and some of them allow more than it did.

## The rules of format 6

The rules were again rewritten from the manual, without the source. Where a call had two outcomes, the manual was made to state one, and the model took that. Several first readings were wrong, such as that a refused upload makes a known writer.
Three things still have two outcomes, since the manual only bounds their times: an expiry, news that spreads, and whether a restart or a comparison comes first after a heal. Each single order of the last was tried, and each disagreed with the lake.

The goal was 5,000 histories in the simulator and 100 on real processes. **It was missed.** These are the last runs of each kind. Both the lake and the model changed between them.

| Run | Result |
| --- | --- |
| `--seeds 4001:4121` | 1 of 120 disagreed |
| `--seeds 221:321 --mirrors --maintenance` | All 100 agreed |
| `--wide --seeds 1001:1361` | 15 of 360 disagreed, six of them through a crash of the model that is mended |
| `--wide --seeds 3001:3121` | 3 of 120 disagreed |
| `--real --seeds 401:425`, and `--real --wide --seeds 2001:2013` | All 36 agreed |
| `--wide --seeds 1:41` on the source of 00f00b94 | 13 of 40 disagreed. Three lacked a field, and five only lacked a new refusal |

They left bugs [1880](bugs/1880-a-gone-rival-is-never-announced.md), [1882](bugs/1882-a-closed-sites-rival-is-passed-over.md), [1883](bugs/1883-a-new-view-is-refused-in-maintenance.md), [1884](bugs/1884-a-saved-step-under-another-name.md) and [1885](bugs/1885-four-histories-that-disagree.md).
