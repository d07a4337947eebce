# What a field means

**Problem.** A hindcast was dated two years off, NDFD's daytime maxima fell in the night, February's mean ended
on 3 March, and ECMWF's running totals were summed as instants. Valid time was `base + lead` wherever it was needed,
and the period came from one more function that guessed from the key `timespan`. A survey of 68 real files
against ecCodes' `validityDate` found five that disagreed.

## Where the answer lives

| Option | For | Against |
| --- | --- | --- |
| Store each field's true start and end | No rules | Timelines stop being arithmetic, so every run, share and tile row grows. It needs a new format on every path |
| Change the keys, so that `step` is the stated end | `base + lead` stays true | Requests that worked stop working, keys stop being ecCodes', and an upgrade has to move fields between steps, which reorders streams and breaks cursors |
| A new field on `Variable` | Simple | Two fields of one key can differ in it, and the first would silently win |
| **A pure function of the variable, with soft keys for what only a message knows** | Keys and steps never move. Old sites and clients agree. Equal meanings are hashable, so work is shared | A series whose stated ends wander is split into several variables |

The last was built: `model/dating.py` and `model/meaning.py`. Three keys carry the rest: `endoffset`, `startoffset`
and `components`. Of the 1,773 sample fields, four get one.

`components` was first an ordinary key. That fails while one site is upgraded and another is not: a request that
spells every old key picks the exact match, and with `date=all` silently drops the other site's part. So it is soft.

## When to believe a stated end

The first plan was always. But ecCodes itself leaves the end as it was when `dataDate` or `forecastTime` is set, so
anything re-dated by a tool would become one variable a field, all at one time. An end at or before the run's start,
or far from the counted one, is ignored. A stale end that is exactly one period early cannot be told from NDFD's
files, and there we follow ecCodes.

Such a message is now refused until its writer chooses: see [doubtful input](doubtful-input.md).

When the end disagrees, the start stays if it can. NDFD gives its end as `forecastTime`, so there the length stays.

## Totals coded as plain steps

A list of parameters would go stale. ecCodes' GRIB2 definitions say which are accumulations: of 50
well-known totals, all were found, with three more (48, 149, 150) in table 128. The rules for ERA5 and
ERA5-Land follow ECMWF's documentation, as remembered. No real file of either with totals was at hand.

## What the referee got wrong

- Setting `stepUnits` on a handle rewrites the end of the period, so the first referee "confirmed" the old fault.
  Steps are now read from a copy.
- ecCodes gives `validityTime` -59 for a negative step that borrows minutes.

The property test ran 1,500 examples a property once, and runs 150.

## Not done

Dates that the Gregorian calendar lacks (360-day models) and steps in unknown units are still refused, though
ecCodes decodes their values. They have no moment to be filed under, and a made-up one would be a wrong time.

## Times that are not on the calendar

A 360-day run has a 30 February, and some messages count steps in a unit that no table defines. Both were
refused, which refused the whole file, though ecCodes decodes their values.

| Option | Outcome |
| --- | --- |
| File 30 February as 2 March, as ecCodes' valid time does | Not built: two fields for one time, and one of them wrong |
| A second calendar in the lake | Not built: every date in requests, cadences and results is Gregorian |
| A key `undated` with what the message states, and no time axes | Kept. They are listed and downloaded, and an extraction that would take one is refused |

The first try gave them the axis `time`. A stream's events carry the axes that all its variables share, so
one such field took the date from every event of the run. They now have no say in that.

At first a range of dates passed over them in silence: a series across a 360-day February was called complete,
and that month's mean whole, with two days left out. Such an extraction is now refused. Marking it partial was
not built, as a gap is a list of Gregorian moments. The check stands before the cache of plans, since a kept plan
does not watch variables that it did not match. On a lake without such fields it is one look-up in a dictionary.

A list of dates is taken at its word, unless it is reduced by month or longer: February's 28 dates once made a whole month.
The check goes by the stated date alone, not by time, step or expiry, so it can refuse more than it must.
