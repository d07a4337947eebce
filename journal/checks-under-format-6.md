# The checks under format 6

A reader who wrote none of them judged five changes to fault checks against [the rules for attempts](../docs/attempts.md). [Later changes](#later-changes) and [the reference model](#the-reference-model) have their own sections.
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
