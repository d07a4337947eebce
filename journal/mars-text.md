# MARS text beside metkit

The parser was written from descriptions of MARS. Running metkit 1.22 on about 90 texts showed where
they were incomplete, and `tests/query/test_metkit.py` now keeps the two together.

| Found | Decision |
| --- | --- |
| A range of periods moves the first by `by`, 12 hours by default, until its (start, end) would pass the last's | Followed, and checked on 200 random ranges. We had moved it by its own length, which is more natural: `0-6/to/18-24` is now two periods, not four. But a text that means something else here than in MARS is the worse trap |
| By that rule `0-24/to/0-72` is only `0-24` | Kept as three growing periods, and listed |
| `a/to/b` has a fixed stride | Still the stored cadence, and listed: Climate DT's examples rely on it |
| Over 150 one-word synonyms, such as `stream=da` | A table, held to metkit's by the test |
| `off` takes a key back to its default | It leaves the key out. We have no defaults |
| `1991/02/03` is an error | Read, since no date is a bare year. `03/02/1991` is refused |

Synonyms apply where values are compared, not where they are stored. Otherwise a stream saved with
`--set class=test` would change its keys to `te` at the next ingest, and split in two.

Parsing with metkit itself was not tried: it refuses keys and values outside its tables, which a lake
of other centres' GRIB is full of, and it fills in defaults.
