# Describing a field without ecCodes

## Problem

Asking ecCodes for one field's key takes 2.6 to 4.7 ms, depending on the machine's load. A
profile showed why: `paramId`, `shortName`, `name` and `units` each search the parameter tables,
at about 0.7 ms apiece. For 80,000 fields that is over three minutes. A handle also copies its
message, which may be 100 MB.

## Design

- ecCodes is only given a header with an empty data section, so size does not matter.
- Times and packing are parsed from the sections. The rest of the header, with its time octets
  blanked, is hashed, and the hash finds the variable and grid: 10 µs in all.
- ecCodes says where the time octets are, for each template, so there is no table of offsets.
- An entry is tested before it is trusted. ecCodes reads the same header again with another date
  and step, and must give the same keys and the moment that the bytes predict. Hindcasts and
  seasonal means fail this, since their MARS keys come from the date, and stay uncached.
- A period's length is not blanked, because it can select the parameter (`mx2t3`, `mx2t6`).
  Accumulations from the start therefore miss once for each new step length.

The cached answer equalled the uncached one on all 1,027 sample fields, and
`tests/grib/test_header_cache.py` compares both with ecCodes over seeded dates, units and templates.

## What failed

- A full second reading as the test made a miss cost 10.7 ms on a GFS file of 344 variables.
  Comparing only the keys that can depend on time brought it to 6.6 ms.
- Caching `moda` by assuming "the first of the message's month". A real CAMS field dated
  31 December is filed under January, and a test at one other date cannot rule that out. Dropped.
- Running ecCodes in the caller. Of 18,000 headers with one to four bytes changed, two aborted the
  process on an assertion and three segfaulted it, and bad dates printed to stderr past the
  logging hook. A client that retries would take down each gateway in turn. Misses now go to a
  child process, and the same five raise `BadGrib`. The price is about a second for the first field.
- Trusting a trial decode. Given complex or IEEE packing with the data cut short, ecCodes returns
  values and no error. IEEE is now checked by length. Complex packing is decoded again with other
  bytes after the data, and refused if the values change.
