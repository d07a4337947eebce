# Working out which keys are missing

## The problem

An answer must never be silently incomplete, so every request is compared with what came back. The
main job has 87,656 keys and 0.25 s in all. No site can do the comparison alone: a series is spread
over sites, and what `19900101/to/20191231` asks for depends on a cadence that each knows only part of.

## Options

Medians from `python benchmarks/query.py`, one core of a shared 32-vCPU AMD EPYC VM.

| Option | Main job |
| --- | --- |
| A set of keys due minus a set of keys delivered | 99 ms |
| One boolean grid for each distinct timeline (chosen) | 0.36 ms |

The first is a lower bound for sets, with integer pairs as keys. It survives as the model in
`tests/query/test_against_sets.py`.

In the second, each site sends packed timelines and a cadence. The times due are a cross product, so
they are a grid, and the delivered moments are struck off it in a few array operations. Variables
with the same timeline bytes share the result. What remains for each variable is sorting it under the
asked values, about 9 µs.

Comparing counts alone was not tried. It would trust every site's mask and cadence, and one moment
too many would hide one too few.

A cadence is made of greatest common divisors and the sets of times and steps. So it merges in any
order, outlives expiry, and takes 0.02 ms to update with a step.

To list the gaps, the grid is cut along its shortest axis and equal slices are joined. A million
random gaps in an hourly series become 24 entries in 0.5 s.

## Where the evidence runs out

In doubt the judge refuses, since a wrong refusal is seen and a wrong success is not.

- Steps 0, 6, 12, 24 may be a forecast that widens, or one that lost step 18. A wider spacing counts
  only once it repeats.
- One stored time or step shows no rhythm, so a range's ends are due.
- A site that is silent may hold the odd days of what looks like a 2-daily series. Only a daily date
  range, which cannot be finer, counts as spelled out.

One case cannot be caught: if every second day was never written anywhere, the series is 2-daily.
`by/1` asks for each day regardless.

## What was wrong at first

The first rule for steps wanted a wider spacing to repeat at once. With 15, 18, 24, 36, 42 it
reported 21 as well as 30. It now looks for the spacing at any later lead.

## Periods

A period looks like two keys, `step` and `timespan`, but `0-24/18-24` is not their cross product.
Sites send the asked steps of every timespan that could fit, and the judge takes each length on its
own and omits the rows that none wanted. That reads a few fields too many, and keeps masks
independent of the variable.
