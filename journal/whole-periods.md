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
