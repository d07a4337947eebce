# What a step stands for, and when a result is whole

## The problem

An analyst's trials found fourteen faults in statistics over time ([2094](bugs/2094-noon-spell-of-means-is-one.md) to [2107](bugs/2107-summer-anomaly-by-hour-refused.md)). The worst made 730 mm of 184.
Five pieces of code each decided what a period needed: for first stages, later stages, periods that recur, and two kinds of baseline. Each knew another part of the request's selection.
A row also had only one length, which served as its bounds, its weight and its factor in a total.

## The decision

A result is whole if it has every selected step of its period, and each is whole. [The manual](../docs/reductions.md#whole-periods) defines the words.

- `wholeness.py` answers that for any stretches of time. A baseline is cut into stretches and asks the same question. Results keep the times of their stored fields, so a later stage asks whether a field is selected in its gaps.
- `lengths.py` gives each row the time that it covers, and the time that it stands for. They differ where selected hours share their day. Totals take the first, and all else the second.

## Options

- **List every due step, and flag each as selected or present.** This is the plainest, but the schedule can only count what is due, and sometimes cannot tell. It was not built.
- **Let a result stand for the sum of its inputs' lengths.** Instants at uneven hours do not add up to their period, so plain monthly means would have got other weights. A result stands for the selected part of its period instead.
- **Leave out of a baseline the winter that runs past its end.** Then `1991/to/2020` would always work after `seasonal-mean`. But answers that were whole would change without a word, and a step would no longer count where it starts. The request is refused instead.
- **Count that winter only if it is there.** Two whole answers with one baseline would then differ.

The drawn test did not find the 730 mm, because its referee made the same mistake. After the fix it disagreed by 60 days to 91.

## Upgrades

Gateways, sites and the client each make the plan from one basis. Where a process of format 5 might make other rows or factors, the basis has a tag that it refuses. Other statistics go on through an upgrade.

## Corner cases

These rare cases complete [Reductions](../docs/reductions.md) in the manual. They describe the lake as it is now.

**Whole periods**

- Stored means, totals and extremes are due end to end. A later stage's steps include the results that the stage before would have given on other dates.
- A field is selected by the month in which it begins, in local time. A result is selected if a field of its period is.
- With `date=all`, the period `all` goes from the first step to the last. It does not miss what `whole_only` or a window has left out at the ends.
- If a stage takes the `total` of a rate or an amount, or the `sum` of an amount, then `time` and `step` select nothing, for any statistic of that reduction. This does not apply after a stage that counts. Its period `all` is whole only if the steps are unbroken, or cover all hours of the day. So `time=6/to/12` has an `overall-total` for one date, and not for two.
- Only the selected part of a step counts as lying across a period's start or end.
- A `total` or degree days of instants are not whole if a period of hours or days is no whole number of their intervals. Nor is a result whole if a join changes from one run to another within a running total.
- An anomaly is whole if its own step is, if no requested field is absent, and if the baseline has all its selected steps of the same month, season, day or hour, and those are whole. If it has none of them, the request is refused. If a baseline is not whole, `whole_only` leaves out nothing from that stage on. A baseline cuts a winter of daily or monthly steps at New Year.

| A step that is | Stands for |
| --- | --- |
| An instant | The time until the next one. In a series of one a month, its own calendar month. The last of a period's uneven instants also stands for the time before the first |
| A stored mean, total or extreme | Its own period |
| One of *n* fields a day that `time` or `step` selects among more | An *n*th of that day. In a `total`, it keeps its own length |
| The result of a period | The part of that period in the selected months. If the period is no whole number of days and `time` leaves out fields, what its selected fields stand for together |
| The result of a window, an anomaly, an area or members | What the step in whose place it comes stands for |

**Other stages**

- xclim's WSDI cuts spells at New Year, as the lake does, but its `hot_spell_frequency` measures them across it, and counts them in both years. To do that for an odd length such as 3, leave out `min_length`, and put `{"time": "min", "window": 3, "centred": True}` and then the same with `max` before the stage.
- If later stages make a large anomaly much smaller, as `area-mean` does, the nodes take it. They then read the baseline twice, which `cost` does not count, and only its means travel.
- Of a stage that has only percentiles and equal steps, at several sites, just the deciding values travel: about a hundredth from each site for `p99`, but all of them for `p50`.
- A silent site that the request's `site` leaves out does not count for a mask either.
- Members from NetCDF may differ in where they stamp a period, and their result then has the period's start as its time. If each has a variable at one height, some may leave that unstated, and heights of up to 10 m may differ. The result then has no level.
- A running total's fall is refused for quantities that are never negative. A total that no table names may be one of those, so its fall is refused too, unless the cells and steps that are read with it show a negative total. Any other total may fall, and its area mean or sum is taken before subtracting.
