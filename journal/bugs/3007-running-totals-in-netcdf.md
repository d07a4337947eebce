# 3007. Running totals from NetCDF were added up

**Status.** Fixed, as far as the values can show it.

**Found by.** A model testing files, rights and the web page.

**How it showed.** The manual's options for the CDS's rain gave 206 mm for 18 with ERA5-Land.

**Cause.** Nothing in such a file says that it counts from midnight.

**Fix.** See [believing files](../believing-files.md#running-totals).

**Short totals.** At first a total needed 13 steps in one call. But where the rain has stopped, a running total stays just as it was, and true amounts almost never do.
So a step also counts if no cell falls, some rise, and those that stand still have over five different values, in fiftieths of the largest. A variable is refused if it has more such steps than falling ones.

| Real fields, in windows of | 2 steps | 3 | 6 | 12 |
| --- | --- | --- | --- | --- |
| ERA5-Land's running rain, refused | 15 of 23 | 16 of 22 | 17 of 19 | 13 of 13 |
| Its potential evaporation, which changes sign | 7 of 23 | 7 of 22 | 7 of 19 | 7 of 13 |
| GFS's rain, added up, in tiles of 20 by 20 cells | 236 of 414 | 237 of 345 | 113 of 138 | |
| The true amounts of all three, also in smaller tiles, wrongly refused | 2 of 27,132 | 0 of 22,914 | 0 of 10,260 | 0 of 1,368 |

None of these was refused before. The ERA5-Land file has one day of 21 by 31 cells, and the rule was chosen after looking at it.

**Why the rest stays.** One step of a running total is byte for byte a wet hour of ERA5, whose attributes are the same. A few steps in which every wet cell rises are those of rain that grows, or of a morning's sunshine.
Both must be saved with the same options, so the lake can only take the writer's `timespan`. Longer totals of a flux that changes its sign pass if they fall as often as they rise, which true amounts do too.

**Cost.** Amounts that only ever rise need time bounds.

**Tests.** `tests/cf/test_running_totals.py`.
