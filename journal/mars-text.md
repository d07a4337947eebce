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

## Corner cases

These rare cases complete [Requests](../docs/requests.md) in the manual. They describe the lake as it is now.

- When `time` or `step` is left out, every value that the schedule [calls for](../docs/schedules.md#what-is-due) counts as stored.
- If one field has exactly the keys that a request gives and another has more keys, the request gets the first.
- `levelist` is ignored for surface fields when `levtype` lists `sfc` or `o2d`. `step=0` and `time=0000` also match fields without those keys.
- When `valid` spans several forecasts, a step is also missing if one of the requested parameters, levels or members has it and another lacks it, provided that the other writes that step in other forecasts.
- If a join gives no dates, each run or value that it names must be stored for every model in the answer. If a named run has wholly expired or been withdrawn, its times are reported as missing, unless another of the runs has them.
- If a request with `only` lists several `levtype`s, any one of them satisfies an alternative. A feature may choose other levels, and then an alternative is due only at those of its own levels that the feature takes.
