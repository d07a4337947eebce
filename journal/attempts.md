# Attempts, and one record for each simulation

Format 5 replaced `supersede` and the rules for jobs with [explicit attempts](explicit-attempts.md). No site serves in format 3 any more, so racing attempts are never readable together.

## The problem

Version 0.2 guessed which job had written a step, from bytes, clocks and the dates of files. Each site also had its
own idea of a run's project, publication and withdrawals. Eleven scripts showed what followed: a project's steps read by
outsiders, acknowledged steps hidden, steps of two jobs, and a site held up for 25 s by one subscriber.
[Simulations](simulations.md) had already called naming the job "the only complete rule".

## What the record holds

| Option | Why not, or why |
| --- | --- |
| Store an attempt with each field, and compare at each read | Every read of two sites would have to compare steps, and a lower attempt could not be refused at a site that has no field of the higher one |
| Record only where each attempt began | Jobs for different months could not run side by side |
| **Record the steps that each attempt has claimed** | Chosen. A step belongs to the highest claim on it. Fields are hidden when that rises, so no field needs a label. Evenly spaced steps lengthen one claim |

The record only gains facts, so merging is a union. Each site stamps its own facts, and a copy says how far it has
seen each site, so news is sent in pieces of 50 facts. One gateway of each site passes on whatever changed, from any site.
Only facts that may hide something elsewhere are *urgent*. A writer waits for those to be sent, and a read compares only those
between sites. Comparing all of them would make every read of a running job at two sites start again.

A withdrawal is a fact too. It names the fields by their site's own sequences, as the caller saw them, so it cannot
touch a later step. That left a call which is held up before it has looked, in a paused gateway for instance. The client therefore
looks first with a dry run, and sends that snapshot with the order.

## `supersede` without a number

This is the one place where the contents of an upload still decide, since the option has to keep working.

- Three files sent newest first cannot be told from three restarts by their contents, and their dates were a poor sign.
  Each connection now sends a random job name, and a job stays one attempt until it contradicts itself.
- Ranking such attempts by number looked natural. But a site that was cut off may open attempt 1 long after another opened 3, and the newest
  restart would then lose for good. So they rank by the highest number that a job had named, and then by time. Without a cut the two orders agree.

The price is that a replaced job which names no attempt is no longer refused. The old rules caught some of those by their bytes, and
missed a job that was level with the new one.

For parts without an attempt, a dead job's part 0 and its restart's part 1 arrive just as one job's would. Withdrawing the step whenever a part comes
again with other bytes would let one wrong file hide good steps. So it takes evidence from the job names: the first writer was never heard from after
the second began, and either the second sends that part itself or the first used to work without it. With a new process for every part there is no such evidence, and the step stays.
A mixed step was at first only withdrawn, so reinstating its run brought it back. It is now superseded.

## Whose it is, in doubt

A run that reaches a site behind a cut may be of any of its writer's projects. Refusing it would break the rule that a site goes on alone.
It is saved under a stand-in that only members of all those projects can read, and settled when the record of one of those projects arrives or all sites have answered.
At first any record of its keys settled it. An outsider who used the same keys while the owner's site was cut off then made the member's steps open.
The price of the stricter rule is that a member's open run which moves during an outage stays private at its new site until the outage ends.
An admin is a member of every project, which would put every new run of a plain lake in doubt during an outage. So an admin's run is in doubt only at a site that knows of some project.

That still let a member's upload join an open run that an outsider had begun at the member's own site.

| Option | Why not, or why |
| --- | --- |
| Refuse every such upload while a site is silent | Every open run of a member or an admin would stop in any outage |
| Record once that no project has the keys | A project can still take them behind a cut that begins before the record has spread |
| **Record which kinds of writer have saved the run** | Chosen. A kind is a token's set of projects. One that has written the run openly goes on alone, and any other must hear from every site first |

### Reserving keys

That left two leaks, with one cause: a site treated keys as open on a fact that the other sites need not know.
An admin's upload was open at a site that had never heard of any project, though the first one had begun behind the cut.
And a writer's open run vouched for its later uploads, though a site that lacked that record could give the same keys to its project.

The cut-off site sees the same in a lake without projects as in one whose first project has just begun. So either it keeps every admin's upload private, or that project must not begin.

| Option | Why not, or why |
| --- | --- |
| Keep every admin's new run private during an outage | A lake without projects would hide data from its readers, which the release never did |
| An admin who names no project means open data | It renames the leak, and refuses uploads that the release's manual shows |
| Reserve the keys in the call that asks for their owner | It saves a round trip. But a run in doubt would reserve its keys as open at a third site, which would then refuse the project's own job for the rest of the outage |
| **Ask, and if all answer, reserve the keys at all** | Chosen. Keys that are reserved as open pass to a project only if every site answers. All keys count as reserved until every site has heard that the lake has projects |

The kinds of writer are gone: once all sites have agreed, anyone goes on alone. A new open run of a member or an admin costs one more round trip, and one more entry at each site.
A lake's first project is refused while a site is silent, unless a token had been issued for it before. Runs from before format 3 count as agreed, so that an upgrade stops no job.

### A record that comes during the upload

Only a change of a record used to end a doubt. If the open record came between an upload's choice of owner and its commit, the doubt lasted (seed 940214).
The next commit then ended it before its own steps were appended, and those gave the run back to the stand-in, for good (seed 940643). Prints of each site's records showed both.
Every commit now ends what doubt it can, after its steps. Runs that were saved under one name are settled together, since an open one would have opened the others.

In seed 945013 a read found one step at two sites that were both in doubt. They exchanged the record in doubt, the bytes still differed, and the read got `Conflict`.
Probably one site had ended its doubt meanwhile, so that this record hid nothing there. While attempts are in doubt, or if the exchange fails, the read now gets `Unavailable`, and the client repeats it.

## A part that formed a step alone

Seed 941717 delivered half a step. A part was sent again and found its step saved, so it went to the commit as a replay. The step expired before that commit was decided,
and the part's fields then passed for a new step. A withdrawal in that instant would have done the same, in version 0.2 too. Such a commit now goes back to waiting for the other parts.

## Reinstating at several sites

Each site used to bring back its own last version of a key, so a step that had been withdrawn at one site, saved at another and withdrawn again came back twice.
Refusing such a call would be shorter, but withdrawing, rerunning elsewhere and undoing the second withdrawal is an ordinary day's work.
Going by time alone would leave out a mirrored copy. So each site asks the others for their versions of its keys, and keeps those with the bytes of the one
that is readable or was withdrawn last. Digests are read only for keys that two sites have.

A site that had just come back still offered a version that a restart had replaced. It passed for one that was saved again, and the call succeeded and did nothing (seeds 931009, 870103 and 870192).
Sites that both have a key now exchange the run's record first. If only one of them knows the project, the other counts as silent.

## Subscribers

The merge of [following](following.md) stays, with less to guess. At first the step that directly followed the last one was told while a site was silent.
Subscribers [now wait](order-near-faults.md#waiting-for-every-silent-site).

Changes are sorted by the attempt that their site knew of. My first version labelled an attempt by the time at which a site first claimed something for it.
Three of the first six simulator seeds failed. In the one that I traced, a job moved behind a cut, and two sites gave the same attempt different times.
The label is now the attempt's rank, which is the same everywhere, and those seeds pass. The simulator then found two more faults: a restart heard after a step
of its own attempt was not moved forward, and steps in doubt were not compared with other sites' bytes.

Once the simulator judged jobs that run side by side, it found five more:

| Fault | Now |
| --- | --- |
| Joined reads skipped the check that sites agree, since a joined series has other keys | It goes by the series' own keys |
| Parts of one step waited under two names, one writer being in doubt and one not | A part names the others, and cannot begin a step while one of them waits |
| A log in doubt was followed as a simulation of its own | It is merged with the run's other logs |
| The "next" step was told although the record showed a withdrawal at the silent site | An order keeps the number that it follows, and the subscriber waits |
| Two attempts replaced each other's steps at once, so each log had its withdrawal behind its own step | The merge moves such a withdrawal to the front |

Two attempts that save one step at the same instant do not see each other. Sending every claim before the receipt would cost two more round trips a step,
so that is done only while another attempt has written at another site in the last ten minutes. Any other such pair is settled within a second or two by the
background exchange, or by a read that finds the same key at both sites. A subscriber that took the higher one for a copy then heard it as a backfill, which [was later fixed](order-near-faults.md).

A run with both releases side by side showed that each passed over the other's withdrawn steps, because I had given one field of a reply a new meaning. It has a new name now.

## Receipts, and sites of format 2

Once the promise check corrected fields and tried dry runs, its receipts were held to what was really hidden. Three cases had left a site out of `unasked`: a correction behind
a cut, a site that fell silent between the comparison and the commit, and one whose steps were in doubt. The first two came from writing the check, and the last from 2 of its first 18 seeds.
Counting steps in doubt would have told an outsider their name and dates, so the receipt only names the site.

A site of format 2 keeps no records, so it served superseded steps for as long as it was not upgraded. Sending it the old kind of restart would have brought back the old rules
for the length of an upgrade. Calls that hide anything are refused instead, but only for runs that have steps there.

## Long histories

Every restart or backfill that goes back in time can open a stream, and almost everything looped over a simulation's streams or a stream's hidings.
Merging streams would renumber steps, so they are indexed instead: their first and last moments are in arrays, each stream has an array with the last hiding of each step, and a gateway
keeps a log's arrays between subscribers. After 10,000 restarts, withdrawals or backfills, the lines of Python for a step, a read and a new subscription are
within twice those after 100, which a test counts.

NumPy still scans those arrays, so time does grow a little. On a busy machine, in milliseconds of CPU for the catalog's part alone:

| After 100, and after 5,000 | Step | Read | Subscription |
| --- | --- | --- | --- |
| Backfills, newest first | 1.1, 1.6 | 0.7, 1.0 | 2.5, 1.6 |
| Withdrawals | 2.8, 2.7 | 1.3, 1.4 | 3.9, 3.8 |
| Restarts at one step | 2.7, 5.0 | 1.0, 1.1 | 3.6, 3.9 |

Through real gateways, with a second site dead for the later half, a backfill took 15 ms after 1,100 and 14 after 10,000. A read took 7 and 5, and a subscription's first event 89 and 83.
Reading all of those 10,000 streams at once takes 0.6 s. A read `as_of` an old snapshot, and a withdrawal of a whole simulation, still go through every stream.

## What it cost

The review expected the area to shrink. It grew, from 4,056 lines to about 6,250, schedules aside. The guessing rules and the second implementation of subscriptions took only
a few hundred lines with them. The record and its spreading, four new calls, the indexes, and format 2's rules, which stored logs still need, brought far more.
Later rounds did not shrink it. These are the lines of each folder's Python, without the migration:

| | `simulations` | `catalog/simulations` | `gateway/following` | `gateway/simulations` | `gateway/writing/committing` | `query/completeness` and `schedules` | All |
| --- | --- | --- | --- | --- | --- | --- | --- |
| The release | 0 | 780 | 1,272 | 836 | 984 | 1,911 | 5,783 |
| d38b8de | 489 | 1,228 | 1,370 | 1,532 | 1,504 | 2,414 | 8,537 |
| With reserved keys, `copy` and the merge by fields | 529 | 1,369 | 1,469 | 1,690 | 1,592 | 2,571 | 9,220 |

The guess at a subscriber's next step went, and no function in the first five has over 35 lines. The aim of a smaller area is missed.

Records are never forgotten once they have an attempt or a withdrawal, and every site keeps all of them. Steps, reads and subscriptions look a record up by name,
so the others cost them nothing. But a gateway that took over sent all of them to each site before it looked for news again. By the code, 10,000 records are 400 round trips,
or 24 s at 60 ms. It now sends the newest first, 500 a round.

## Corner cases

These rare cases complete [Attempts and restarts](../docs/attempts.md) in the manual. They describe the lake as it is now.

**Taking over a step**

- The whole step means every readable field, except those that this attempt saved itself, and at least one key that the step already has, readable or withdrawn. Attempt 0 never replaces a field or takes over a step.
- Without `stream`, the new fields stay under the name of the readable or withdrawn ones that they replace, as a [correction](../docs/simulations.md#correcting-and-withdrawing) does.
- A lost field that cannot be compared gives way, and is listed as hidden. A withdrawn field that the attempt does not send [stays withdrawn](../docs/changes.md#reinstating). The receipt lists hidden fields for each site that answered.
- An attempt may add variables to a step if the step's other fields, readable or withdrawn, are from the same attempt or are unnumbered. Once the attempt has a readable or withdrawn field in the step, only the readable ones count.
- If an attempt can take over the step anyway, `replace` makes no difference. Otherwise the lake checks that the attempt is not too low, and then saves the fields as unnumbered. With no attempt, `replace` may also add fields in a restarted range.

**Unnumbered fields**

- A lower attempt gets `Conflict` for new bytes with such a field's key, even once the field is withdrawn or has expired.
- An upload replaces the field, or takes it over unchanged, only if its attempt is not below the run's highest by then.
- If the field's key already belonged to the highest attempt, so does the field.
- The highest attempt is the highest that the field's site has heard of. Other sites hear of new steps within a few seconds of the receipt.

**Parts**

- A higher attempt discards only waiting parts that have exactly the same members. Parts whose bytes are unchanged count towards the upload too.
- If the last part gets `Conflict`, the others go on waiting. A part with new bytes for a higher attempt's step or restarted range gets `Conflict` at once.
- Once an attempt has saved a member's step at a site, a further part with that member, from the same or a lower attempt, can only repeat saved fields there. The site answers it at once, without waiting for other parts. Only new keys under another stream name begin a step of their own.
- For a part of attempt 0, an unnumbered field with one of its keys counts as attempt 0's, if the run had no higher attempt when that field was saved.

**Restarts**

- A restart spares a field with the same bytes as a readable field of its own or a higher attempt, at a site that answered the call. The field then belongs to the given attempt.
- Bytes that the attempt sends only after the restart are a new version. A silent site's equal field is then hidden, since a site applies the restart before it compares the two.
- Withdrawn and expired fields in the range are marked as superseded too.

**Cuts**

- A refused upload, a dry run and a waiting part do not make a site a known writer. An upload that is saved behind a cut hides nothing later either.
- If the silent site had just corrected a field, or taken it over, and an attempt sends the earlier bytes again at any site, the two become rivals. That attempt must be at least the takeover's, or above the corrected field's.
- A field that is lost, or has expired since, is compared by its step's checksum. That shows it to be the same only if the other site has all the fields that were uploaded with it for that time, and it is among the last 1,024 steps of its stream to expire.
- Each rival keeps its own attempt. An upload that repeats the version of the site that receives it is a replay if it has the key's highest attempt, or has none and is outside every restarted range.
- A silent site's version does not make a step `unreachable` if it is known to be withdrawn, or hidden by a restart.

**Mixed fields**

- Equal bytes from both sides of a cut count as first saved by the lower attempt, or as unnumbered if either upload was. What counts is how the other field's bytes were first saved, not whose they are now.
- Uploading a `mixed` field to another site gets `Conflict`, if the upload is unnumbered or its attempt is below the higher one.
- A site marks its fields as soon as it hears that a higher attempt has saved other keys in their step without seeing them. If the fields turn out not to be `mixed`, or cease to be, the mark goes within seconds, but not while a known writer of the run is silent.
- A site in maintenance delivers nothing, so an answer has only the marks of the other sites' copies.
