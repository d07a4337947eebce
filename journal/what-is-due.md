# What is due

**Problem.** `all` and ranges without `by` took "complete" from whatever was stored. A member without 500 hPa, two
days in twenty years and yearly means of one day each were called whole. The cadence was the greatest common divisor of
all that a series had ever held, so output that turned 6-hourly in March spoiled January. The promise check also
met the first kind once in 27,000 calls: a site that held days 1 and 9 had an eight-day cadence.

## One judge

There were two: a quick check on columns that could only say yes, and a full hearing in Python for each series.
Reductions had a third set of rules for instants. Siblings would have had to be added to all three.

Now the answer is a table of columns. Groups of series that hold the same times at the same sites are one *case*,
and the hearing takes one group of each. Reductions ask the same `History` how many instants are due.

| `benchmarks/query.py`, medians on a busy machine | Before | After |
| --- | --- | --- |
| The main job's three shares | 0.17 ms | 0.48 ms |
| 10,000 variables, whole | 7-8 ms | 12 ms |
| 10,000 variables, each lacking a day | 96-117 ms | 15 ms |

The first version took 0.73 ms for the main job, mostly in `np.unique` on 24 rows. What is left is the price of
NumPy calls on short columns. Gateways remember whole rulings, so a request that repeats one pays nothing.
A cache of coverages took off another 0.1 ms, and was dropped for that reason.

The two judges were run side by side on 6,000 random lakes and requests. In the differences that I read, the same
missing keys were grouped otherwise, or a key was stored under two spellings at once.

Python still runs for each series that is omitted or has a twin, and for each combination that nothing answers.

## Cadence that changes

| Option | Why not, or why |
| --- | --- |
| Keep stretches of even stride in each variable's summary | Backfills and monthly data overflow any bound, and it needs a migration |
| Infer from the delivered fields alone | Noon out of hourly output looks daily, and three days show nothing |
| Ask sites for more only when there is a gap | A second round trip, and a second snapshot |
| **Sites send each variable's times within 31 days of those asked** | 40 bytes for a regular stream |

The finest cadence stays the default, and the times nearby can only excuse. So a site that sends none (an older
release, over 256 streams or 512 stretches) is held to its finest cadence.

Two demands contradict each other. "Daily in February, and 6-hourly before and after" is either a gap or, if February
was once whole, an answer that March must not spoil. Length decides: a coarser spell counts after 8 intervals and
32 days, whatever follows. A request that itself sees the finer cadence on both sides calls it a gap. It was 14 days, which let
a lost month of files pass. **More than a month of hours that were lost evenly, asked for alone, still passes as whole** unless
a sibling or a schedule shows otherwise. No rule can close that and keep both demands. Never believing a coarser cadence would refuse
thirty daily years after a 6-hourly spin-up. Calling it a gap once the finer returns would spoil an earlier answer. A longer span needs
more than the 31 days that sites send, which for four forecasts a day is already 248 of 256 streams.

We looked at this again, as a caveat that excuses a wrong answer. Take 6-hourly output in January, and only midnight from February to April.
One writer thinned it, and another lost the other hours. Both sent the same bytes in the same order, so any rule gives both the same verdict on March.
Refusing both is sound, and a one-line change. But then no run could ever turn coarser without a schedule, and "a cadence may change" would hold in one direction only.
Nor would it end the case: hours that are lost from a run's first day look like daily output that turns 6-hourly, and that January must be whole.
So the rule stays. What is lost evenly for that long is found by listing the hours, by `by`, or by a schedule, and by nothing else.

Likewise a series' first four intervals are provisional. Without that, a first day that lacks 06:00 would be 12-hourly for ever.

My first rule believed any stride that had lasted two intervals. Days 1, 5 and 11 then had a stride of two that
occurs nowhere. It must now be the usual distance too.

## Siblings

A missing member-level pair becomes a stand-in variable with nothing in it, and the ordinary hearing reports it.
Sites make stand-ins for siblings that the request does not name, and the judge for those at other sites. A level
that only another site's unnamed member has goes unnoticed.

Parameters are not siblings, since they differ in cadence by design. They only veto a thinning that they do not share.

## Schedules

A schedule is kept in each variable's cadence summary, not on the stream. So it travels with every share and with
the summaries of silent sites, and follows a run to another site, with no new path. It holds only for its own dates:
if a new one replaced all, a run that is written in chunks would silently excuse the earlier ones.

## Joins

Each site renames its variables to the list of joined values. The judge, reductions, files and front ends then see
one variable, and needed no code for it. Joining in the client would have meant doing it again for nodes' partial results.
An overlap goes to the value listed first, since ERA5 and ERA5T differ there on purpose, and are no rival copies.
