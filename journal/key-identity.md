# What makes two fields the same field

## Problem

A key must come from one message, with no view of the others: two gateways have to agree on it,
and a field that arrives next year must not rename one stored today. MARS keys are not enough.
The 63 public sample files hold 1,027 fields, but counted file by file they have only 976
distinct MARS key sets. Layers, level types, periods, thresholds and unknown parameters collapse.

## Options

| Option | Verdict |
| --- | --- |
| MARS keys only | Measured above: 51 fields lost or refused |
| Add keys once a collision is seen | Not built: the key would depend on the order of ingest |
| A hash of the product definition on every key | Not built: nobody can type it, the editions never agree, and levels and members stop being dimensions |
| Every descriptive GRIB key, always | Not built: `2t` would carry a height in GRIB2 and none in GRIB1 |
| **MARS keys, plus named keys for what they leave open, plus a hash for unknown templates** | 1,026 keys for the 1,027 fields. The two that share one are the same bytes |

Whether MARS leaves something open often depends on the parameter: `2t` implies 2 m, `t` implies
nothing. Rather than list such parameters, `Handle.param_fixes` changes the GRIB key on a copy of
the header and asks whether ecCodes' `paramId` changes. That follows ecCodes' own tables. GRIB1's
tables seldom state a level, so there a short rule on names stands in.

## Wrong guesses

- That mean sea level is harmless to drop for MARS data. The collision test found temperature at
  the surface and at sea level under one key. Only wave and sea-level-pressure parameters drop it.
- That a `levtype` beside a MARS `class` can be trusted. GRIB1 gives the bare code for types that
  MARS lacks (`103`), and no `levelist`, so all heights above sea collided.
- That binary bytes ending in `7777` outside a message are always damage. A real NCEP file ends in
  7,571 such bytes. Those now only warn if they come last and show no trace of a header.

## Costs accepted

- The generating process id is in the key of data without a `class`, so that two models of one
  centre do not collide. A series splits if the centre changes the id. The GFS uses another id
  for step 0, which is mapped to the forecast's.
- The type of generating process is left out for analyses and forecasts, since it changes along a
  run. An analysis and step 0 can then collide, and ingest refuses the second.
- Keys follow the installed ecCodes' tables. A parameter that a later version learns gets a new id.

## Corner cases

These rare cases complete [Keys](../docs/keys.md) in the manual. They describe the lake as it is now.

- A MARS key named `site`, `source`, `feature`, `reduce` or `format` gets the prefix `mars`, because requests use those names for other things.
- A statistic that reaches the last valid day before an `undated` field is refused. A list of dates simply leaves the field out, unless the request reduces by month or longer.
- The lake takes a period's stated end without asking for NDFD (centre 8). It also does so for periods in months or across forecast runs, if the two ends are within a few days of each other.
- Some centres' files end with the headerless tail of an older message. Such a tail looks just like a last message whose start was overwritten, which is why the file is refused.
- An earlier release may have saved a field whose reference value is NaN or infinite. It can be downloaded and copied, but a request for its values or statistics raises `BadGrib`. A partial answer lists it as `lost`, and has the rest.
