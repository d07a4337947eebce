# Breaking prepared reads, silent sites and CF ingest

A tester who wrote none of these tried them on real processes, on one busy machine. Kept plans, kept verdicts and the new rules for sites gave no wrong answer. NetCDF ingest had seven faults.

## The promises

1. A prepared answer equals a fresh one after every kind of change, and sees all that was acknowledged before it began.
2. A token that one gateway has revoked is refused by its sibling. An outsider sees nothing of a project's run until it is published.
3. A site's first write to a run is seen at once, even if that site is slow or has just come back.
4. A whole answer that went without a site names that site and the keys that were filled in, in every format. `all` and open ranges are then never whole.
5. If the nearest copy fails midway, another finishes the answer. Rival versions get `Conflict`.
6. A large answer survives the loss of a gateway.
7. NetCDF and Zarr give xarray's values, times and places, and the file's units and methods. Nothing is guessed.
8. Requests and statistics count in the run's calendar, and no date is shifted.

## What ran

| Check | Commit | Size | Wrong |
| --- | --- | --- | --- |
| Stories at two sites | f58c66b9, 97bc8683 | 28,996 answers, 207 revocations | 0 |
| Stories at three sites, of which one is slow, cut off or just healed | f58c66b9, d54a3454 with the first fixes, 356ec3e1 | 6,240 answers, 456 of them whole without a site; 43 revocations | 0 |
| Shapes | 05457817, 356ec3e1 | 7,380 pairs of answers or refusals | 0 |
| Races | 6035e298, 356ec3e1 | 10,368 answers beside 461 changes | 0 |
| Faults midway | 05457817, and 1b1e8f7c with 0.2% loss | 52 answers, of which 49 were still on their way | 0 |
| Rivals, projects and formats while a site is silent | 05457817, 6035e298 | About 50 cases | 1 |
| Files as users save them | f58c66b9 and later | About 140 cases | See below |
| Five calendars from four starting years | 97bc8683 | 120 statistics and selections, beside xarray's | 0 |

- **A story** draws changes: new runs, steps, gaps, backfills, corrections, withdrawals, reinstatements, restarts, whole and partial copies, releases, seals, expiry and publishing. After each, a member or an outsider asks a few recurring selections at all gateways. Every answer is recorded, and judged by a model of the live fields.
- **Shapes** draws ensembles, forecasts, levels, two grids, schedules, joins and statistics. One gateway must answer as its sibling does, whose caches are switched off. The first reused 6,881 plans and 1,237 verdicts, and the second none.
- **Races** has three readers and one writer of a 40-member run. Each step in an answer must be of one version, and no older than the last that was acknowledged before the request.
- **Faults midway** kills, pauses or cuts off the nearest copy's site, or kills its nodes or the far site, or kills or pauses a gateway. Each answer has 300 fields of 65,160 cells, and every value is compared.

Answers include refusals for missing fields. Repair and etcd were not tried, and links were emulated. EDR was refused while a site was silent, since its query meant `all`, so its marks were not seen.

## Finds

All are fixed, each with a test that failed without the fix.

| Bug | What was wrong |
| --- | --- |
| [1110](bugs/1110-old-gateway-misnames-cf-fields.md) | An old gateway saved NetCDF fields as plain GRIB |
| [1111](bugs/1111-first-units-label-all-fields.md) | Values in degC were labelled K, and averaged with K |
| [1112](bugs/1112-reference-time-read-in-part.md) | Times were hours or centuries off |
| [1113](bugs/1113-valid-range-leaves-only-nan.md) | A variable was saved as NaN |
| [1114](bugs/1114-projected-cells-misplaced.md) | Cells lay 2 to 84 degrees off |
| [1115](bugs/1115-second-run-takes-first-areas.md) | A run had another's areas |
| [1116](bugs/1116-pickle-fills-in-again.md) | A pickle lost `without_filling_in` |
| [1117](bugs/1117-resampled-means-keep-old-period.md) | Quarterly means were called monthly |

## Two choices

**Old gateways.** The client could ask for the site's format first. But it may move to another gateway in the middle of an upload, and would pay a round trip. A parameter that only new gateways know is checked by the very gateway that saves.

**Units.** They could have become a soft key, like `timeoffset`. Every site and join would then tell the two kinds apart, and a correction would be an upload and a withdrawal. But keys are folded to lower case and hold no slash, which loses `mm` against `Mm`, and stored rules read the list of soft keys. So the lake compares descriptions and refuses. That option was not built.

## Left as it is

- The same periods, sent again with other time stamps, are saved beside the first. Requests are then refused as ambiguous in `timeoffset`.
- Stamps that vary by month, as CDO's do, make several `series()`. Datasets and statistics join them.
- CDO's bounds end at the last sample, so longer statistics are `Incomplete` unless the upload gave `timespan`.
- `valid_range` masks in a NetCDF file, but not in a Dataset opened from it.
- These are refused: variables that differ only in case, `.nc.gz`, times with a zone in a Dataset, axes in feet or radians, and references such as `20000101` or `1-JAN-2000`.

## A wrong guess

A run begun behind a cut was `absent` to other readers just after the link healed, in 24 answers. That looked like a missed first write. It is the manual's rule for an admin who names no project while a site is silent. With `project="-"`, none of 16 such runs was missed.
