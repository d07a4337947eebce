# The checks under format 6

A reader who wrote none of them judged five changes to fault checks against [the rules for attempts](../docs/attempts.md). [Later changes](#later-changes), [the reference model](#the-reference-model) and [a last reading](#a-last-reading) have their own sections. So has [a second reader](#a-second-reader).
A new excuse, rest or longer limit counts as weaker, however good its reason. By that rule all five were weaker. One is restored in full, and four in part.

| Commit | What it let pass | What replaced it | Now |
| --- | --- | --- | --- |
| f5136c56, the judge of jobs | A conflict, or events out of turn, in any step with two uploads that a fault may have parted. That held even if one upload was half a step or began after the read, and for a third site's events. A lower attempt passed if the answer named the silent site for any other day | A conflict needs two whole uploads that began before the read ended. Only their sites' events may overlap, and each site's must alternate. The new excuse for a lower attempt needs the silent site to be listed for that very step | **Still weaker** |
| fbb35758, the same judge | Any event that followed a withdrawal under its sequence, any number of times. It could be the hidden version, or one that was never announced | Only a version that was announced and is not withdrawn may be told again, and each is withdrawn once | **Still weaker** |
| 7bb5656b, a scene's client | A wait of 600 s for a paused gateway, where it was 60 s | The scene is played twice: a pause of 32 s with the old 60 s, and the old pause of 62 s with 65 s | **Still weaker** |
| 1d9e754b, the scenes of rivals | Any choice among rivals beside an account with digests, which is the default | All four cases are played with digests too, with one outcome each. Two that were refused as `Unavailable` must now be decided during the maintenance | As strict |
| f257b7be, the restart trial | A site that lost its store and never served again, if the journals lacked part of the log. They were read after the harm, so a log that the lake had dropped was an excuse. The commit's other changes mostly add demands | The nodes must have the whole log before any harm. Afterwards the journals excuse nothing if a running holder of each set kept its disk, as one always did before | As strict for the log. **Still weaker** for a dead disk |

## What is still weaker

- **Attempts may conflict.** The old judge allowed no conflict, and no second event without a withdrawal. The manual now makes rivals of uploads on both sides of a cut, so that demand cannot return. But the judge knows only that a fault *may* have parted two uploads, and so accepts either outcome. It does not demand the conflict, and counts a whole upload that ended in an error as perhaps saved.
- **The sweep restarts steps that conflict** before its last read. The highest attempt used to have to win unaided. The restarts are not in the record, so their receipts are not judged.
- **A lower attempt may be delivered** long after the sites have heard of each other, if its step is listed as `unreachable` for the rival's site.
- **The rival that stays may be told again,** but the judge does not demand it if the winner was already the last one announced. [Subscriptions](../docs/subscriptions.md) states that rule for a withdrawal, and the judge applies it to restarts and takeovers too.
- **The client waits 65 s** in the scene with the longer pause. In both scenes `release` returns only after `silence`, while an uninvolved site's gateway is paused. The answer comes 15 s after that gateway resumes. We traced neither wait, and only the client's usual ten minutes bound the second.
- **A site may wait for a dead disk that holds no log,** unless `never_restored` is set. The trial used to demand that it serves. This is [the manual's rule](../docs/catalog.md#a-site-that-waits-for-a-node), and the price of losing nothing after a restore.

## What we tried and ran

A bound of 63 s on the scene's whole request failed, since it takes 77 s. With the old 60 s the client turns to another site at 62 s, which names the paused one as unreachable.

The restart trial kept its promises in 25 seeds. With the journals deleted before the harm, it reports the missing log.

The narrower judge found nothing in five seeds of the whole workload under cuts. Nor did it in four seeds of jobs alone, two of which had 22 reads with a conflict between them. It has not been run on real processes.
`tests/promises/test_judge_jobs.py` has records that it now rejects.

## Later changes

These were read, and not run, by a reader who wrote none of them.

| Commit | Change | Verdict |
| --- | --- | --- |
| 5cde3f7c, the judge of answers | A whole answer that goes without a site must give every key, where it could fill some in | Stricter. Its changes to scenes were not read |
| b68c237d, a planted bug | The plant also turns off the new check of time order, which had repaired it | As strict. The judge is unchanged |
| b3fa2e19, the scenes of disks | Two scenes that were expected to fail must now pass, and two are new | Stricter |

Other changes to scenes and cluster tests were not reviewed. Among them are those of freeing, of snapshots within one call, and of the gateway's load.

## The reference model

Someone who wrote none of the lake's changes brought the model up to the manual, and added no rest, excuse or open outcome.

| Rule | Before | Now |
| --- | --- | --- |
| A rival that is gone is announced | A subscriber could miss any rival that was hidden or had expired | It may miss one only if a higher attempt hid it, and it already has a version that this call did not hide |
| A member's step shares its expiry at a site, under one name | Only a step that expired by halves was caught | Each readable field must last until the latest promise. Halves under two names are still caught |
| A takeover keeps its step's name, and a withdrawn field's name counts | Only a correction of a readable field kept it | All do. The model sees a name only by its effect on parts and events |
| Equal bytes belong to the higher attempt | Not if that was attempt 0 | Always ([1886](bugs/1886-a-variable-is-refused-beside-a-repeated-field.md)) |

Of the wide seeds 1 to 200, 196 agree. The lake is wrong in the other four ([2400](bugs/2400-records-that-were-not-traced.md)).

The manual says that a subscriber hears nothing of such a rival. The model also accepts that it hears of it, since it does not track when the subscriber reached it.
Its uploads always give `expires`, so it does not judge what a takeover inherits.

These allowances still stand. Each is a rest, an excuse or a case left out, so each counts as **weaker**.

- A rest of 3 s after a mark must go, or while exactly one link is cut.
- Three open outcomes: a writer that is known only through a third site, a restart that races a comparison at a heal, and the order of events across two stream names.
- No copy from a closed site is drawn during a cut.
- A history ends at a heal that shows a rival in a step that a mirror lacks.

## A last reading

A reader who wrote none of these commits read their changes to checks and tests.

| Commit | Change | Verdict |
| --- | --- | --- |
| a60805c0, 9ef496dc, e2c5d416, bf930f5c, dbc90524, 9d791f36 | New scenes and tests alone | Stricter |
| 3351e69c, 1476680e | New tests, two of which were expected to fail | Stricter. No existing test got a mark |
| a9d45dbe | The old case stays, and one at an idle gateway is new | Stricter |
| d5c584dd | An expected failure must now pass, and a scene is new | Stricter |
| 4e9def1c | Four expected failures must now pass. The unread log's gateway has 90 s to start, where it had twelve tries of 5 s, and its client has the usual patience, where it had 5 s and 15 s | Stricter on the whole, with **longer limits**. The bug stopped the gateway for good, so it is still found |
| a35cbc01, 557d5e04 | Two expected failures must now pass. The move made one read all the days, and the second commit has it read a part again | Together, stricter |
| ff6b8d32 | A new scene. But a test of a restarted site now first waits until two sites have heard everything | **Weaker**, by a new wait. Before that a site rightly counts as new, so the old test could fail a sound lake. It is not restored |
| dfacd24b | The model lets a subscriber miss fewer rivals, shares expiries, and keeps a step's name. Equal bytes now belong to attempt 0, so a history that was expected to fail passes with no change to the lake | Stricter, but for the last. That still has one outcome, but it is the opposite one, and the model came to it after the lake |
| 4c8fdc0a | The model shares an expiry only under one stream name | **Weaker** than dfacd24b: it followed a narrower sentence in the manual. It is still stricter than 00f00b94, and half a step that expires under two names still disagrees |

### What was restored

| From | What it had lost | Now |
| --- | --- | --- |
| cee75a89 | No point was timed beside an ensemble's subscribers, and the step had a sixth of its fields | The whole step, twelve subscribers at once, and the old 8 s of stalls, beside the new demand. The clock is the gateway's time on the processor, so a wait that takes none is not seen |
| ff871d80 | No server started 2 s before its gateways had the new config, and a copy had 90 s for 10 s | The drain scenes and four of removed sites play both orders, and the copy has 10 s. The other scenes of removed sites play only the new order, which is also their first |
| efe3789a | The baseline's 10 s and the point after it, and the 240 s of two other requests | All are back. The 10 s and the regions' 240 s are time on the processor |
| 7dfe6874 | Abandoned reads spoil no later ones | `test_reads_that_were_not_waited_for_spoil_no_later_ones`, on the kernel's threads |
| 4c6182a2 | An unused plan lapses | It must lapse once its room is needed, and one in use must stay. **Still weaker:** the lake no longer drops a plan for its age, so up to 32 MiB stay |
| 107e7ff6 | A bound on the exchanges until records agree | Two, of which the second carries what the first made a site state |
| 28eec09b, 622271ba | A repair had to end during a cut | In `tests/simulation/delay_scenes.py`, each try ends within 21 s of a cut of a minute, and all is mended 30 s after it. The cut comes as a repair begins, at the first fill or at the last |
| 622271ba | The product supplied the expected standard name | The test spells out the one name that the client adds |
| 021c95be | Expired steps could be called lost for 90 s after a rescue | The manual says ten seconds, and a scene demands that |
| 4469dbe2 | The old stalls, and a start with no warm-up | Both sets of stalls, each with and without the warm-up |
| b3a44fdd, 038270a9 | An operator always accepted the clocks after a power cut | Half the seeds from 100 on have no operator. Their sweep begins later by the allowed delay, and must find every step expired. A scene demands the outage and 24 s, and no early expiry |
| The model's open outcomes | A declaration for series with no readable field could be taken, or get any refusal | It has one outcome, which [the manual](../docs/schedules.md#declaring-a-schedule) now states. We wrote that sentence from the lake's behaviour, and it changes no other demand |

Six other calls to `either` remain in `uploading.py` and `amending.py`. Five ask whether a field has expired, which the model knows only as a range. One asks whether a field is marked `mixed` while a site is silent.
Each state has one outcome, but the model does not know the state, so these are **still weaker** than one outcome for each call.

### The judge's three mistakes

Three records of a sound lake failed. Whatever mends that lets a record pass that failed before, so in the letter each mend is **an excuse**.
We made each so narrow that it passes only a call that no lake could have served more than 10 s sooner. Every record that a test had pinned as faulty still fails, and no such test was changed.

| The mistake | What passes now | What still fails |
| --- | --- | --- |
| A later outage was charged to a hung disk | A call that spent at most 10 s outside a kill, pause or power cut of all its site's gateways, which began once the disk was back | One that was refused before that stop, or failed after it, and one beside any other outage |
| A rollback did not count as the loss of two disks | A prompt refusal of steps that were sent before two other nodes went back, if the hang began within 20 s | A slow refusal, a later step, and a rollback of one node or of the hung disk's own |
| All tries of a change counted as one call | A change that needs every site, if it had them all in reach for at most 10 s, and no try took over 30 s | A plain save, a try that hangs, and a cut between two other sites |

An earlier mend of the first passed a write that was refused for good. This one does not, since a refusal counts only while no gateway runs.
The old test of the third had one try of 139 s. That still fails, since no client waits so long for a sound lake, and its successor has tries of 20 s.

### What seeds choose

From 100 on, a quarter of the seeds have two disks a node, a quarter the mirrored workload, and a third cached copies. The lower seeds play what they did, since tests pin them.
On real processes only mirrored seeds get cached copies, since the census has no room for those of large fields. No seed ingests NetCDF.

### The model's last changes

| The manual | The model now | Verdict |
| --- | --- | --- |
| "A site takes the restart before it compares the two" | It has one order at a heal, where it allowed both | Stricter |
| "A step may be split between two sites, or two stream names" | The part that expired under another name is due, unless the rest is only a constant. So a step must expire whole only under one name | Stricter for `all`, and **weaker** for expiry |
| `lake.step` is refused for a step that is saved "under the same stream name" | It must be taken under another name, where it had to be refused | The manual came to it after the lake, so both were taken back ([2898](bugs/2898-a-saved-step-takes-a-second-part.md)) |

### Changes since 4f2ffb59

These were read by someone who did not write them. Commits that only add tests or demands, or take a mark of expected failure away, are left out.

| Commit | Change | Verdict |
| --- | --- | --- |
| 865db7a1 | It narrows the three mends above, each of which had still passed a faulty record | Stricter than those |
| b617df88 | The test makes the copy that lacks fields, where it waited for one, and demands that the copy is refused | Stricter. The copy is no longer a real earlier image |
| 2427b646 | Six tests wait for links, nodes or the catalog before they go on | **Weaker**, by new waits of up to 90 s. Two had given the sites 4 s and 8 s after a heal, which then began once the link was up. The waits in those two and in one more fault test were later taken back (53b60b1b). Three in `test_restored_sites.py` stay |
| dd3b9772 | Four tests of a restored site tell it that the other site is stopped before they write. A scene that is expected to fail restores from a snapshot, where it used files | **Weaker** in the letter: a restored site used to save with no operator, which a new rule refuses. New scenes demand that refusal, and the right result after it |
| fd8ef8ec | A shared set-up now lets its upload end in `Unavailable`, also for the older scenes | It was weaker there by an excuse, which 8d80fd78 took back |
| 3f93251a | An expected failure must pass, with a harder history and without its rest | Stricter |
| 53f45dea | A partial read beside a bad reference gives the rest, where it was refused. A whole one is still refused | As strict under the new rule |
| 43bfc68a | A test of an extension's cost saves levels, where it saved members | As strict, on another workload |
| fcc95059 | An expected failure has two scenes, and loses its mark once either passes | As strict |
| 68f6c4d0, ff64af1f | Two tests get a clock that stands still or skips its waits. Their assertions are the same | As strict for the rules. **Weaker** in that the code's own speed no longer counts |
| 68e6c952, e2bb1bb8 | Each timed point must be answered, and a site's delay is also measured in seeds with no operator | Stricter |
| 5c4676e2, 7fc8a631 | A plant takes a new argument, and the archive of format 5 is opened too | As strict, and stricter |

## A second reader

This reader wrote none of the commits since 4f2ffb59, and agrees with the table above. For each weaker one, it looked for a faulty lake that now passed. Nobody else has read its own repairs, except 865db7a1.

| Commit | Verdict | What came of it |
| --- | --- | --- |
| 532f4d60 | **Weaker.** Three faulty records passed: a step that the backup had was refused after a rollback, a correction waited for a site that never had its run, and a read waited while one of two gateways ran | 865db7a1 fails all three. What is left are still three excuses, so the judge is **still weaker** than at 4f2ffb59 |
| 1c3775e6 | More kinds of run, but **weaker** in seeds with no operator. No site's own delay was judged, and the sweep begins later | e2bb1bb8 judges the delays. The later sweep stays |
| 4e4dc90a | Stricter on the whole. But a refused point counted as prompt, and a subscriber has 600 s, where it had 120 s for a sixth of the fields, and alone | 68e6c952 demands each answer. The **longer limit** stays |
| f7b3c507 | Stricter at a heal and for `all`. **Weaker** for half a step that expires under another name. For `lake.step` the model followed the lake, by way of a new phrase in the manual | That phrase and rule are taken back. The rule for expiry stays, since the manual had it at 4f2ffb59 |
| 2427b646, dd3b9772 | **Weaker**, as above | Not restored, but for the waits above. We wrote no faulty lake for them |
| 6223d2c0 | A new scene, whose wait also applied to the old one | Only the new one waits |
| 1cc618cc | Stricter: its one outcome was among those allowed before. But the lake chose it | |
| 05e5d038 | Stricter | |
| b617df88 | Stricter. It fails on source without the fix | |
| 43bfc68a, 2b98a9c8 | As strict. The workloads that they replaced still pass | |

An outside recorder's judge was changed in ten places after its verdicts had been read. One was as strict, and eight were narrowed, which changed the verdict on none of 24 records.
The tenth had made its model follow the lake, and hid [2899](bugs/2899-a-correction-keeps-a-field-withdrawn.md).
