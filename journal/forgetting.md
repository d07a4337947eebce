# What has expired is forgotten

A gateway grew by 76 MB over 16,809 short streams that had all expired. Most of it was not the stream
itself but what hung on it: a volume left open for an hour, a listing, and variables with their index.

| Option | Why not |
| --- | --- |
| Forget after some time | A busy site still grows without a bound in between. |
| Keep spent streams compressed | Telling `expired` from `absent` then needs a second index on the read path. |
| Keep the last 1,000, and 16 bytes of each other | Chosen. The trace is a hash of the name and its last number, so no sequence is used twice. |

The price is that the keys of a forgotten stream read `absent`, and its events have no dates.

Resident memory of one gateway, 25 s after each thousand streams of one step had expired:

| Streams | Before | After |
| --- | --- | --- |
| Of the same variable: 1,000, then 4,000 | 86, 103 MB | 87, 91 MB, and still 91 at 5,000 |
| Each with a variable of its own | 96, 143 MB | 96, 114 MB, and 177 at 16,800 |

What still grows in the second row is the cache of GRIB headers, which takes 4.7 kB for each new kind and
holds at most 32,768. Naming as many headers with no catalog at all costs the same.
