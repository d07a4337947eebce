# Units, percentages and calendars

## The problem

In a trial as a new user, `"above": 30` counted 365 hot days a year, since the field was in kelvins. No result could be had in degC or mm. Three models in three calendars could not be pooled, even as yearly means.

## Where a conversion happens

| Option | Verdict |
| --- | --- |
| At the nodes, before any stage | Every exact sum would be of rounded values, and block sums would not serve |
| **Results in the client, after all stages; thresholds in the planner** | Chosen. A request without `units` runs no new code, and the other formats gain it through their workers |

A result's `Measure` already said whether it is a difference, an amount and over what time. That decides whether 273.15 is subtracted, and whether an amount can become a rate.
The planner already gave each parameter its own stages. It now groups series by their converted thresholds too, so nodes still see only numbers.

Pint does the arithmetic, in fractions, so `30 degC` is the double 303.15 and `1 mm` is 0.001. It gets 40 definitions of our own. Its full list reads `C` as coulomb and `mb` as millibarn, and has one length of the year where a model's calendar has its own.

## A bare threshold

| Option | Verdict |
| --- | --- |
| Only allow units | The first try still gives 365 |
| Take 30 for degC | A guess, which is wrong for a spread or a difference |
| Refuse every bare number | It breaks each documented program that says 303.15 |
| **Refuse what no weather is near** | Chosen. Six of our own tests had such thresholds, on made-up values near 1 K, and now say `"1 K"` |

It does not catch `0.5` for rain in metres, or hPa for Pa.

## Calendars

The rows of a monthly statistic are months in every calendar, so before a statistic over models they are relabelled with the Gregorian month of the same name. Each model's own mean is still of its own days.
A later stage over time is refused, since it judges wholeness and weights by the calendar of the stored steps. The order `yearly-mean/model-mean` says the same.
