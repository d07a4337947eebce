# Calendars

**The problem.** Of 53 sampled CMIP6 models, 35 do not use the Gregorian calendar. A daily `noleap` run was refused for lacking 29 February, and a field of 30 February could only be downloaded.
About 150 modules touch times, and about 30 places spell one with `time_key` where no variable is at hand: streams, claims, holdings, events and receipts.

## How a time counts

Seconds count in the variable's own calendar, so that daily output stays one extent with one stride. The question was how code learns which calendar a number is in.

| Option | For | Against |
| --- | --- | --- |
| Pass a `Calendar` beside every time | The numbers are CF's own | Streams, schedules, claims and holdings would each need a stored field. A place that forgets it prints a plausible wrong date: 2030-02-30 of `360_day` reads as April 2029 |
| Put every date on a year of 372 days | One parser | Strides are uneven, so each short month breaks an extent |
| **Give each calendar its own stretch of the integers** | A time shows its calendar, as a cftime object does. No stored schedule or timeline changed its form. A place that forgets fails loudly, at year 330,000 or later | The numbers in a listing are odd, and JavaScript must take the stretch off before it counts milliseconds |

Only the third was built. It paid at once: subscriptions, copies and receipts passed their first test in `360_day` with no change to their own code. The exports that were not converted yet raised, and shifted nothing.

cftime converts one date at a time, which the read path cannot afford. It supplies the month starts of four years and every date that a user types, and arrays are converted by that table.
Files are written from the integers, so objects are made only for `times`, `to_xarray` and `to_pandas`.

## How a request keeps its dates

| Option | Why not |
| --- | --- |
| Parse it in all six calendars | Every Gregorian request would pay six times |
| Always carry its text | Equal requests would differ by their spelling, and long lists would cross sites twice |
| Translate the Gregorian numbers | `by/7`, `2020-060`, a time zone and 30 February do not survive that |

So a request is parsed as Gregorian, and keeps its text only in those four cases. `in_calendar` parses that text again, or else the text that its own axes spell.
A request with 30 February is first read in `360_day`. The Gregorian calendar then refuses it with the old message, but only once a Gregorian run is really asked for: `source=NAME` matches every variable of the site.

**A date that a calendar lacks** moves into its range as an end, and is dropped from a list. Refusing it was no option, since `to/20591231` must work in `360_day`.

**`standard` is a calendar of its own.** Filing it as Gregorian after 1582 would split a run from 850 to 1849 into two variables. Results treat it as xarray does.
The cost is that an ensemble of a `standard` and a `proleptic_gregorian` model is refused, unless one was saved with `--set calendar=`.

## Fields that name themselves

A GRIB2 message of centre 255 carries a JSON statement in section 2. The date is in section 1 and the period is a length, so nothing in the statement changes along a series, and ecCodes is asked once for each grid.
`cell_methods` decide the step type.

Before format 5, `--set calendar=` was a plain label on Gregorian dates. The migration renames that key to `calendar_label`.

## Numbers

`python -m benchmarks.calendars` parses, selects and judges eight daily series of 30 years. These are CPU times on a busy machine, as the median and range of five rounds.

| Calendar | µs a request |
| --- | --- |
| Gregorian | 795 (603 to 946) |
| `noleap` | 905 (788 to 1,393) |
| `360_day` | 1,052 (938 to 1,142) |

The Gregorian request makes 1,253 calls after the change, and made 1,195 before. Its time did not differ beyond the noise: in six alternate runs the medians were 771 to 1,100 µs before, and 563 to 1,010 after.

## Wrong guesses

- Calendars sorted by name. A statistic of local days over four calendars then had its spans out of order, and gave an empty answer with nothing missing. A test found that before any such run could be saved. They now sort as their times do.
- cftime was first a plain dependency. That took the plain install to 143 MiB, past its limit, so it is an extra.
- `--set` can make a statement valid that is not so by itself, but nodes read stored messages without it. A message must now be valid both ways.

## Corner cases

These rare cases complete [Calendars](../docs/calendars.md) in the manual. They describe the lake as it is now.

- `standard` and `proleptic_gregorian` agree from 15 October 1582. So `ingest` gives such files the one of the two that their run has, or else the one that the same model and member have in other experiments, as far as the sites answer. The runs can then be joined.
- In a listing, the times of a run that is not Gregorian are seconds since 1970 in its own calendar, plus an offset. The offset is 120,000,000 days for `noleap`, and two, three, four and five times that for `all_leap`, `360_day`, `julian` and `standard`.
