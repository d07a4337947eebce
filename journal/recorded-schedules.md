# Schedules are recorded, and requests only subtract

## The problem

The judge worked a cadence out at every request, from each series' times within 31 days of those asked. A
sparser spell counted as a change of cadence once it had lasted 32 days. Two wrong answers followed, both
marked complete:

- Output was 6-hourly, and from February to April only its midnights arrived. March had a whole mean of 31 fields
  out of 124, though a request for January to May called the same March a gap.
- `all` meant "what is stored". With a summer absent, a yearly mean came to 280 K for 283, and the lazy view
  ignored even a declared schedule.

[What is due](what-is-due.md) had argued that no rule can tell thinning from loss, since both send the same bytes.
That is true, so the writer has to say which it was. The lake takes it for a loss until then.

## What is recorded, and where

| Part | Kept | Why there |
| --- | --- | --- |
| Declared | In the simulation's record, as a list of dated orders that merges in any order | It reaches sites that were cut off, and variables that do not exist yet |
| Inferred | With each variable at each site, as strides that a commit updates | Parameters of one run differ in cadence, and a commit must not wait for other sites |

Applying a record copies its orders to the variables. So a site's result carries one packed schedule for each series, as it
carried a cadence before, and the read path needs no new look-up. The judge merges the sites' records by the rule that ingest uses.

## "Inferred once" cannot be taken literally

One-month jobs that run side by side begin with the first of January, February and March. Frozen at that point, the schedule is
monthly for good, and no lost hour is ever missed.

| Option | Fails on |
| --- | --- |
| Freeze the first spacing that repeats | The jobs above, and a run that turns denser: its holes are never due |
| One greatest common divisor over all steps | Daily output that turns 6-hourly in March spoils January |
| **Steps that fit change nothing. One that does not narrows the spacing from its upload on** | A single stray step makes everything after it look incomplete, until a writer declares the schedule |

We took the third, because its failure is a refusal and the first's is a wrong answer. Waiting for three strays before narrowing
was considered and dropped: it needs state that does not merge between sites. The old spacing is kept for the time before only if it
had lasted four intervals and was not monthly. Whether a later spacing has lasted was at first judged by the run's first days, so a second change undid it. The spacing also first changed by whole days, which put false holes in the morning of a change.

The result depends on the order of uploads, on purpose. A sparse January that comes first and by itself is a cadence. The same January in
one upload with denser months, or as a backfill, is a gap. Stored lakes do not say how they were uploaded, so the migration replays
them in time order, which keeps whole what was whole.

## Forecasts

Under `all`, steps had never been checked, and three kinds of real run would have been refused.

- Runs at 00 and 06 UTC differ in length. So the longest step is recorded by time of day. That alone would excuse a short run that crashed among
  runs that follow each other, as ERA5's do, so every run must also last until the next begins.
- Steps widen with lead. That is still accepted, but only within 16 days. Otherwise a climate run with one base and a growing step could
  lose its hours evenly, just as before.
- One sample file has steps 0, 3, 6, 9 and 48, and a test of the lazy view has 0, 6 and 24. A few leads that fill no more than half of any even spacing are
  now no schedule. A range still fills them in.

A forecast that turned from 6-hourly to hourly steps before its fifth run was at first refused for its earlier runs, since only four intervals between *runs* kept an old
schedule. Intervals between steps now count too, but they keep only the steps. Three wider rules were tried or weighed:

| Rule | Why not |
| --- | --- |
| Keep the whole old schedule after two runs | Two runs that crashed at the same step would pass as short ones, and a run that never came as a wider spacing |
| Treat each upload as if it came run by run | The model in `test_against_sets.py` found absent runs that were no longer missing |
| Keep any steps that two runs share | The same model found three runs that had lost one step by chance |

So the earlier runs need four intervals between them, and a lone one needs a wider finest spacing too. Two runs of steps 0 and 24 before a denser one are still a gap.

## The ends are the run's

Holes were first looked for between each series' own first and last live step. A parameter that one job had failed to write in the last month
then had a mean that was called complete. Now each site tells how far the runs of a request are live, even if it holds none of the variables asked.

| What counts as the run | Why not, or why |
| --- | --- |
| The simulation's streams, which needs no work for each variable | Members that are written side by side differ in progress, and one that is asked for alone would be refused |
| The same, less its last step, so that a step may come in several uploads | For monthly means that step is the month that was lost |
| **Variables that differ only in parameter, level and soft keys, and any members asked for** | A parameter that is added later, or expires sooner, must be declared so. That failure is a refusal |

Taken literally, the rule would refuse ordinary output. Daily maxima are dated at a midnight before the first hourly instant, and a run that ends on
1 January has no mean for that month. So a variable that is dated otherwise proves only what lies wholly between its ends. Orography may have any date,
so a lone field neither lengthens a run nor is due in it. A forecast's three-hourly maxima stop where its steps widen, so they are not held to its end.

Planning and judging `date=all` for one of 5,000 variables went from 1.2 ms to 38, since each was looked at. They are now skipped if the variables asked
span all their streams, which leaves 4 to 7 ms. `param=all` for all 5,000 went from 84 ms to about 120. The ends travel in an old field, and stay out of a reduction's basis.

## The command in a refusal

It is worded from the steps around the holes: their own spacing, else their times of day, else `irregular` for those dates. Each
candidate is tried on the same request before it is printed, and the first that leaves no hole wins. The first version took the step on each
side of the holes as part of the new spacing, and so offered `irregular` for output that moved from 6-hourly to noon. Trying candidates on a million
random gaps took 5 s where the judge takes 0.4, so such a request goes straight to `irregular`.

## What went wrong

- A hole needs each series' first and last live step, even outside the times asked. They were first sent in a new last field of a series, which
  older readers ignore. But a site checks a reduction's basis byte for byte, and an older gateway drops the field as it relays. Every
  reduction across both releases failed. No test saw it: it took two sites that ran different releases. The ends now go in an old field, as a negative number.
- The old and the new judge were run on 3,000 random lakes and requests. Besides the intended differences, that found `date=all` refused
  for monthly means, a left-out month that made the whole year due, and `year=all, month=1/to/12` passing on five months.
- A snapshot cannot simply use today's schedule. A later backfill narrows it, and would make holes in an answer that was whole. The rule of ingest was therefore replayed under `as_of`
  whenever the variable had changed, so at every read of a lazy view of a growing run. A variable now records the last entry that changed what was due before it, and
  only older snapshots replay. After 400 backfills such a read ran 265,000 lines of Python, and 17,000 after 20. It now runs as many after both.
  Keeping every earlier schedule would end the replay, but grows with each restart and backfill. A snapshot from before a withdrawal still redraws that stream's hidden steps.

## What it costs

CPU time on a busy machine. The first two rows are medians of 300 requests for 8 series of 30 years, each with new dates.

| | Before | After |
| --- | --- | --- |
| Planning the main job at one site | 0.53 ms | 0.57 ms |
| Judging it | 0.64 ms | 0.74 ms |
| Adding a step to a schedule, once for all variables that share it | 0.025 ms | 0.052 ms |

A long run with one base used to unpack all its leads at every step. It now lengthens the last stretch in place.

We expected the code to shrink by a third, and it did not. `query/completeness` went from 1,911 lines to about 1,480, and the times nearby are no
longer sent. But the inference moved rather than vanished, to about 680 lines in `query/schedules`, and declaring, wording, the migration and the
printed command are new. Holding members and levels to each other stayed too: without it, a member that lacks a level is whole again.

A second attempt to shrink it failed too. Completeness and schedules, with what records and declares them, are about 3,180 lines, against the release's 2,128.
Coverage found no dead rule, and the judge alone (`query/completeness`) is smaller than the release's 1,911 lines. To get the rest under it, `declare`, the receipt's wording, the printed command
and the replay under `as_of` would all have to go. Splitting the most tangled functions made them plainer, and a little longer.

## Corner cases

These rare cases complete [Schedules](../docs/schedules.md) in the manual. They describe the lake as it is now.

**Declaring and inferring**

- An upload's schedule is no new declaration if it already applies to the upload's dates, or if it was given before and the upload saves nothing new.
- A schedule that is declared by the name of one operational forecast applies to that forecast's date. It is refused if the run also has forecasts from other times of day.
- `declare` works for series whose fields are now hidden or have expired. A copy at another site has the schedule of its original.
- If a restart leaves a variable without an unexpired step at any site, the lake infers its interval anew. An unreachable site that is known to hold the run is assumed to still have such a step.

**What is due**

- In a forecast, a parameter is also due at the steps of the run's other parameters, if those lie between its own first and last step and fit its shortest interval.
- In a forecast of up to 16 days, a parameter with a fixed period, such as the three-hourly maximum, is not due at the steps after its last.
- A variable is due even if it has no readable step left. If the request names such a variable, or none of its steps lay in the span, all its former steps are listed as missing.
- `param=all` is more lenient with such a variable, unless it has a declared schedule or another member delivers that parameter. The variable is not due up to its last expired step, and not at all if a restart hid the last step that it had.
- A step may be split between two sites, or two stream names. If one part is in the answer and the other has expired, the requested fields of the expired part are due. A constant under another name at the same site does not count as such a part, unless the expired variable has only one step too. Withdrawn fields follow the other rules.
- If a run has only constants left at the times asked, `param=all` lists the fields that its series have had there.
- The single step of a fixed surface field, such as orography or the land-sea mask, does not extend the span even with a declared schedule.
