# Uploads behind a cut

## The problem

An upload is judged by the sites that answer, so that a job can move while its old site is down. That left two wrong results.
[Half a step](bugs/834-half-a-step-behind-a-cut.md) was served as whole. And [equal bytes](bugs/833-repeat-behind-a-cut-hides-its-original.md) were hidden if the news came through a third site.

## Half a step

| Option | Why not, or why |
| --- | --- |
| Refuse the upload if the silent site's last summary shows more variables | A summary lacks all that was saved behind the cut, so some mixed steps would remain. It would also refuse a resent orography |
| Hide the rest of the step | It hides acknowledged fields unasked |
| At each read, compare the ranks of a step's keys | Every read pays. A resent orography has the same claim as half a step, and fields with no number have no claim |
| **Note the rest when the news is taken** | Chosen. Only then are the bytes known to differ |

The note is on the stream, with the entries at which it began and ended, so snapshots keep it and cached plans are renewed. A plan looks once at each stream for notes, and tests one flag for each series.
A claim's scope names the sites whose fields the upload counted, and those look for nothing.
The reference model found two false notes, both with no cut: one for a variable that the stream had only on other days, and one because at first only claims on whole steps named those sites.

A copy of a left-over field would have no note, so it is refused.

A new variable makes nothing mixed, though with no cut a higher number is refused for it. Otherwise a post-processor with the wrong number would stop all reads of the model's fields.

## Who knows that a step was changed

At first each site guessed from its own fields and the claims. That [missed](bugs/991-step-at-two-sites-not-mixed.md) a step that lay at two other sites, and [marked](bugs/992-withdrawn-bytes-mix-a-step.md) steps in which nothing had changed.
Both have one cause: only the site that has a field can compare it, and it told nobody.

| Option | Why not, or why |
| --- | --- |
| Mark every lower field beside a higher attempt's claim | A resent orography or a new variable would stop all reads of the step |
| The site with the rest asks all others before it takes the news | Any silent site would hold up the run's news between all the others |
| Count a withdrawn key as a new variable | It needs no comparison, but a field that is withdrawn and rerun would leave half a step that is called whole |
| **The site that compares states its finding in the run's record** | Chosen. Every site then marks by the same facts, its own findings among them |

A finding is a claim that takes no key, so it spreads, lengthens and merges like any other. It is made in the entry that hides the field, and is urgent, so no answer joins that site with one that has not heard it.
An upload that saw other bytes says so in its own claim, so a rerun with no cut adds no finding.

Findings alone would call a step whole while the site with the replaced field is silent. So the rest is presumed `mixed` if the claims show that the key was taken from its own attempt or a later one, until a finding of equal bytes ends that.
Fields with no number have no claims to show it, and wait for the finding. A late finding spares what a second writer has added to the new step meanwhile.

## Equal bytes

| Option | Why not, or why |
| --- | --- |
| Hide, and show again if the bytes turn out equal | Superseding is final, and subscribers have been told |
| Take the news, and mark the fields until they are compared | It needs a new kind of entry and a background task. Subscribers would hear the new attempt before the old one's end |
| **Take no news until the bytes are compared** | Chosen. The site stays as it was behind the cut, which reads and subscriptions already handle |

The price is that two sites cannot answer together for the run while only one has heard, and the uploading site is down. Three things narrow that.
The comparison goes through a third site, so one cut link costs nothing. Fields that a restart hides are not compared, so `restart` is the way on if the site is gone for good. Other runs' news is not held up.

## When the uploader's copy has gone

The comparison read the uploader's copy, and took no answer for other bytes. So a repeated field was [hidden](bugs/990-repeat-hides-once-its-copy-has-gone.md) once that copy had expired or been released.

| Option | Why not, or why |
| --- | --- |
| Put each field's digest in its claim | No site would have to be asked. But records only grow, and every site has them: 16 bytes a field for good, where a job now has one claim of 112 bytes |
| Compare by the step's checksum | It cannot tell a resent orography from the changed fields beside it |
| Let nothing expire until every site has heard | One site's outage would fill the others' disks, and a lost copy is still gone |
| Only keep the field, and call it `mixed` | Nothing is lost, but a right field needs mending by hand |
| **The uploader keeps digests while a site is silent. Without one, the field stays and is `mixed`** | Chosen. It takes 24 bytes a field and at most 2.4 MB a site, and nothing while all sites answer |

A field that could not be compared has passed to the higher attempt, so only the next attempt mends it. The answer names that one.

Only the chosen designs were built, so the tables rest on reasoning. The read path was not timed.
