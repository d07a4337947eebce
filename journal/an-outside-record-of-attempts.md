# What an outside record of attempts flagged

## The problem

A model that had not written the lake recorded clients' calls under faults, and judged the record by its own reading of the manual. Its hardest workload gives each step many attempts, restarts, corrections and withdrawals, while links are cut or sites close. Six runs each broke a rule. None lost a field or gave wrong bits, and nobody knew whether the lake or the judge was wrong.

Their records had not been kept. So we ran new seeds, and read the history of each flagged step against the manual.

## The lake's faults

| Rule | History | Page |
| --- | --- | --- |
| `wrong-site`, for one field | A site that had been silent kept a field which a restart should have hidden, since it compared the bytes first | [3106](bugs/3106-restart-spares-half-a-step.md) |
| `refusal` | A restarted job's step met a site that had yet to hear of the restart | [3104](bugs/3104-restarted-job-refused-as-a-cut-heals.md) |
| `receipt-left` | A correction kept a lower attempt's field withdrawn | [2899](bugs/2899-a-correction-keeps-a-field-withdrawn.md) |
| `once` | One restart hid equal fields that had come with different others | [2000](bugs/2000-equal-bytes-told-twice.md) |
| `as_of` | An answer took an order from a closed site's account, which its snapshot could not name | [3107](bugs/3107-snapshot-rests-on-an-accounts-order.md) |
| `refusal`, of a read | An account ended while a request was reading it again | [3108](bugs/3108-request-refused-as-a-maintenance-ends.md) |

Our first guess for `wrong-site` was that the judge knew nothing of mirrors' copies. The first two cases were the judge's, for another reason, and the next three were the lake's.

## The judge's faults

Each was changed to follow a sentence that the manual already had. No rule of the manual was changed for it.

| Rule | What the judge thought | What the manual says | Seen again |
| --- | --- | --- | --- |
| `half-step`, `caught_up` | A mirror has every field | It brings back no version of a key that was released there | `half-step` once. `caught_up` was traced by reading |
| `wrong-site`, for a whole step | A restart hides a silent site's fields at once | A takeover that has not heard of the restart makes equal fields its own, and the restart spares those | Twice |
| `stale`, `refusal`, `turn` | A takeover hides equal bytes at a silent site | It hides only versions that it has compared, and their copies | No. Traced by reading |
| `accepted` | A correction belongs to no attempt | It belongs to the run's highest, if its key did | Once |
| `rival` | A receipt that lists nothing has hidden nothing | It lists what it hid for the sites that answered, and one may fall silent after it was compared | Once |
| `refusal`, of a numbered upload | A step is judged by all that any site has of it | Behind a cut it is first judged by the sites that answer, which may have only another attempt's withdrawn field | Once |
| `once`, `turn` | Equal bytes are always one version | They are two if one call did not hide both | Once |

Most of these changes let the judge accept either outcome where the record cannot tell, so it is less strict than it was. It still finds every error that it plants in a record, and finds 2899 and 3106 in records from before their fixes. The model that fixed the lake also changed the judge, so another should read those changes.

## Ten new seeds

The aim was that ten new seeds pass. It was missed: six did, with the judge as it stood when they began, and the lake without its last two fixes.

| Faults | Seeds | Result |
| --- | --- | --- |
| Links | 801, 802, 803, 805, 807 | Passed |
| Links | 804 | The judge's mistake about a numbered upload, above |
| Maintenance | 811 | Passed |
| Maintenance | 812 | 3107, and the history below |
| Maintenance | 813 | 3108 |
| Maintenance | 814 | The judge's check of a mean over time did not know of the changes above. The value was that of the points, which it had accepted |

The judge was then changed for 804 and 814, and two more seeds ran on the lake with all its fixes. Seed 821 passed. Seed 822 broke `once`, through the judge: a takeover hid a field at a site that fell silent before the receipt, the subscriber was rightly told so, and the judge does not count a withdrawal that it only thinks possible. That is not mended.

One history of seed 812 stays open. A field was reinstated whose only copy was at a closed site, and its bytes were then uploaded to two other sites. The subscriber heard nothing, since a reinstatement is told from the log of the site that holds the field, and copies are no news. A higher attempt hid the field before that site returned, so it was never told, as in [1880](bugs/1880-a-gone-rival-is-never-announced.md). The version that stayed was told once. We traced this by reading, and tried no fix.

[The changes to its judge](an-outside-record-of-attempts/judge.patch) are kept as a patch.

## Ten more seeds

Seeds 3551 to 3560 ran with that judge unchanged, each on the newest commit, the first five with faults of links and the rest with maintenances. Seven passed, so the aim was missed again. None lost a field or gave a wrong value.

| Seed | Rule | Whose mistake |
| --- | --- | --- |
| 3551 | `reason` | The lake's, in the first fix of [2833](bugs/2833-released-field-is-called-superseded.md). It is mended |
| 3556, 3559 | `once` | The judge's, as in seed 822. A takeover's site was killed before its receipt, and the retry was called replayed. The judge then holds both versions possible, and counts no withdrawal. Subscribers got the old bytes, their withdrawal and the new ones, once each |
| 3559 | `never` | The lake's: [3552](bugs/3552-a-reinstatement-as-a-site-closes-is-not-told.md), which is fixed |

## Seeds from 4401

The judge was first mended for seeds 822, 3556 and 3559. An upload always compares with its own site, whatever a retry's receipt lists, and a version that a takeover may have hidden may have one withdrawal. Seeds 4401 to 4417 then ran on a machine with four times more work than cores, half with faults of links and half with maintenances. Four broke a rule.

| Seed | Rule | Whose mistake |
| --- | --- | --- |
| 4404 | `stale`, `once` | The model's. Equal bytes were saved by an attempt, and unnumbered behind a cut. They count as first saved unnumbered, so another attempt's field could be reinstated beside them. The reference model has that rule. The manual gave it only for two attempts, and now says both |
| 4405 | `once` | The judge's. A site that had not heard of a restart saved the new attempt's bytes unnumbered. The manual says that the restart hides those, and that they are then a version of their own |
| 4411 | `stale`, `refusal` | The lake's: [4400](bugs/4400-a-takeover-spares-the-rival-it-names.md), which is fixed |
| 4417 | `silent` | Restarts had hidden every step of a variable, and it then got one more. The lake took it for a constant, and did not list its earlier days. See below |

**Seed 4417 could be read either way.** The manual called a variable a constant if only one step "was ever saved", and also said that such a restart has its interval inferred anew. The lake forgets the hidden steps for both, as 8d14093c did, and so does the reference model. A job that starts again from another date would otherwise make a series of its orography. So the manual and the judge were changed, and the lake was not. The price is that of any new run: a series is not known to have gaps until its second step, unless it is declared.

The model that fixed the lake again changed the judge. It still finds every error that it plants, and finds 3552 and 4400 in their records.

Ten new seeds then ran, 4418 with the fix of 4400 and 4419 to 4427 at 49e28dec. **Eight passed, so the aim was missed a third time.** None lost a field or gave a wrong value.

| Seed | Rule | Whose mistake |
| --- | --- | --- |
| 4425 | `accepted`, `as_of-whole` | The lake's: [4401](bugs/4401-a-repeat-says-less-than-the-first-answer.md), which is open |
| 4427 | `refusal` | The judge's, and mended since. A site had returned without the two that knew of a withdrawal, and refused half of a step that it still showed. The judge allowed such a site to be behind only in reads |
