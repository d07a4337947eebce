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

Our first guess for `wrong-site` was that the judge knew nothing of mirrors' copies. Two cases were the judge's, for another reason, and the third was the lake's. It showed in two of the next three seeds with cut links.

## The judge's faults

Each was changed to follow a sentence that the manual already had. No rule of the manual was changed for it.

| Rule | What the judge thought | What the manual says | Seen again |
| --- | --- | --- | --- |
| `half-step`, `caught_up` | A mirror has every field | It brings back no version of a key that was released there | `half-step` once. `caught_up` was traced by reading |
| `wrong-site`, for a whole step | A restart hides a silent site's fields at once | A takeover that has not heard of the restart makes equal fields its own, and the restart spares those | Twice |
| `stale`, `refusal`, `turn` | A takeover hides equal bytes at a silent site | It hides only versions that it has compared, and their copies | No. Traced by reading |
| `accepted` | A correction belongs to no attempt | It belongs to the run's highest, if its key did | Once |
| `rival` | A receipt that lists nothing has hidden nothing | It lists what it hid for the sites that answered, and one may fall silent after it was compared | Once |
| `once`, `turn` | Equal bytes are always one version | They are two if one call did not hide both | Once |

The two numbered uploads that got an unexpected `Conflict` did not come again. They fit 3104, and also the judge's mistake about corrections, after which it expects fields that the lake has left withdrawn. That is a guess.

Four of these changes let the judge accept either outcome where the record cannot tell, so it is less strict than it was. It still finds every error that it plants in a record, and finds 2899 and 3106 in records from before their fixes. The model that fixed the lake also changed the judge, so another should read those changes.

## After the fixes

RESULTS
