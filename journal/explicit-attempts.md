# Explicit attempts and restarts

## The problem

Until format 4, one field of a higher attempt hid its whole step, `supersede` hid everything after it, and an upload with no number had its attempt guessed from its bytes and its connection.
Thirteen known losses and wrong answers came from this. Three scripts showed the worst under default settings: a second writer hid all of a model's fields, so did added parts,
and an identical rerun was announced again. The manual had nine rules, and several fixes had each caused the next bug.

## The rules

| Question | Options | Choice |
| --- | --- | --- |
| A higher attempt adds a variable to a lower one's step | Accept it, since it hides nothing. Or refuse it | Refused. It may be the first file of a rerun, and the step would mix two attempts until the rest came. A second writer gives no number |
| What keeps an old job from replacing what was saved with no number? | Only compare with the run's highest number. Or also record that number | Both. The comparison needs no state, but fails behind a cut: the old job's site knows no higher attempt, and its claims would hide the new job's steps |
| A lower number repeats the same bytes | `Conflict`, or a replay | A replay, since a retry must be safe |
| A replaced step's withdrawn fields | Leave them, or end them | They end, or `reinstate` would mix attempts. An upload that has none of the step's keys is no replacement, so a second writer ends nothing |
| `attempt=0` | The same as no number, or a number | A number. Batch systems count from 0, and February's first rerun must not need January's count |
| An old `supersede` range after the upgrade | Keep uploads with no number out, or not | Not. A job that is running through the upgrade must go on |

The price of the second row: in a run that was saved with no number, February cannot be rerun as attempt 1 once January has had attempt 2. The error gives the number that will do.

## How it is stored

| Option | Why not, or why |
| --- | --- |
| Label each field with its attempt | A replay raises an attempt without saving anything, and copies would have to follow |
| Hide by orders alone, as `replace` does | An order names versions that its writer saw, so it cannot reach a silent site |
| **Let a claim name its variables** | Chosen. The row keeps its size: the column that held a job now holds the code of a scope, which the record stores once. Old claims have no scope, and mean whole steps as they did |

Claims by variable threatened to grow with every step that has other variables than the one before. An upload therefore parts its variables as the job's last claims did.
A job with three spacings has 4 claims after 120 steps, which a test holds it to.

A restart keeps its selector, and each site applies it. Boxes of base times and steps would have fitted into the claim's row, but `valid`, `month` and lists would then have meant something else than in a request.
A site that has none of a run finds it among the records' names, since a summary of a silent site may not have arrived.

## The same bytes behind a cut

My first version hid every key that an upload had brought, once the silent site heard of it. The reference model found that this also hid [unchanged fields](bugs/833-repeat-behind-a-cut-hides-its-original.md).

| Option | Why not, or why |
| --- | --- |
| Put digests into the claim | At 40 fields a second and 4 bytes each, a day's outage adds 14 MB to every site's record, for good |
| Refuse the news until the claiming site answers | While that site is dead, the two others could not answer together for any step of the run |
| Compare before taking the news, and hide if the site cannot be asked | Chosen at first. It costs one round trip, and only for news that would hide something |

## Half a step behind a cut

The first version served such a step as whole, and hid equal bytes if the claiming site could not be asked. [Uploads behind a cut](uploads-behind-a-cut.md) ends both.

## What it cost

No other design was built, so the tables rest on reasoning, and only the figures below were measured.

A prototype had taken 772 lines out of the source. The change that deleted jobs, makers and repeated parts took out 1,504 and put in 1,436, and the comparison after a cut added about 130.
Claims by variable, `restart` in three interfaces, the rules for stored logs and those for the time of an upgrade used up the gain.

2,000 restarts with one step each took 9.6 s of CPU in the catalog's rules, against 5.9 s with `supersede`, on a busy machine. A restart is now an entry of its own.

Until every site is in format 5, an upload may claim only steps that have no field, since an older site would take its claim as one on the whole step. A rerun waits for the end of the upgrade.
