# Selections that recur

## The problem

`month=1` tested the month in which a run began, so two years of one long run were averaged as January.
A yearly maximum of May to September was refused, because October was "missing" from the year. And there was no way to ask for a water year.

## Whole, or cut?

`date=20200501/to/20200930` and `month=5/to/9` select the same fields of 2020. The first may be a slip, and the second cannot be.

| Option | Why not, or why |
| --- | --- |
| A period is whole if all that was asked for arrived | A range from the 15th would give a whole month |
| A switch that allows short periods | `partial` is that switch already, and it also lets real gaps through |
| **`month` and `time` narrow the period. `date`, `valid` and `year` only cut it** | It needs no new word, and a summer whose range starts in July is still refused |

A period is cut into the stretches that were selected, and each is judged by the old rules. Times of day are
counted in the same way, as very short stretches, so the planner asks the schedule nothing new.

Hours need two more rules. An instant lasts until the next, so of 09, 10 and 14 o'clock the last would have had
19 hours' weight: selected hours now share their day equally. And they make no `total`, since noon's sunshine
times 24 hours is a plausible wrong number. For runs with several steps, `time` selects runs, and narrows nothing.

## Totals at a month's end

`month` and `year` go by valid time, which for a total is its end. So a plain `month=1` has the rain of the last
hours of December, as `valid` does. A reduction asks again for the fields that make up the month itself, by the
route that already served ERA5's runs and local days. Where the request names no dates, the months reach as far as the stored fields do.

## Fields that cannot be split

Hourly rain with `utc_offset=5.5` was refused as lacking steps. It could have become a `BadRequest`, but a gap in a running
total also gives a row that crosses midnight, and `partial` must go on working for that. So it stays `Incomplete`, and
the entry's note names the field that lies across the edge.
