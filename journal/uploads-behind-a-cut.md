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
For the same reason, a field with no number is left alone if the replaced one was at a third site: its own site sees only a new variable.

## Equal bytes

| Option | Why not, or why |
| --- | --- |
| Hide, and show again if the bytes turn out equal | Superseding is final, and subscribers have been told |
| Take the news, and mark the fields until they are compared | It needs a new kind of entry and a background task. Subscribers would hear the new attempt before the old one's end |
| **Take no news until the bytes are compared** | Chosen. The site stays as it was behind the cut, which reads and subscriptions already handle |

The price is that two sites cannot answer together for the run while only one has heard, and the uploading site is down. Three things narrow that.
The comparison goes through a third site, so one cut link costs nothing. Fields that a restart hides are not compared, so `restart` is the way on if the site is gone for good. Other runs' news is not held up.

Only the chosen designs were built, so the tables rest on reasoning. The read path was not timed.
