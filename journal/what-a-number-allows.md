# What a number allows

## The problem

Stored values were exact, and statistics of them were not always what they claimed. ERA5's yearly
rain came to 24 mm for 730, because its monthly means hold the rain of one day. A total that the
model emptied gave a day of -120 mm. A standard deviation of 7.2 K became -266 °C in xclim. Weather
codes were interpolated.

What a number means had been decided in four places: the stored field's kind in `model/meaning.py`,
refusals in the planner, units in the client, and the list of statistics in the web page. Each knew
a little, and only the first stage was checked against it.

## One function for refusals, units and offers

| Option | Why not, or why |
| --- | --- |
| Add each fault to the place that missed it | `monthly-mean/yearly-total` of hourly rain would still pass, since no place followed a number through the stages |
| Record the meaning at ingest | It needs a migration, and a better rule would never reach stored fields |
| **A `Measure` that each stage turns into the next, or refuses** | The gateway refuses by it, the client labels by it, and the listing offers whatever it accepts |

A measure has units, a way of adding up over time (as it is, per second, per day, or not at all), the
time in which an amount came together, and whether it is a difference. So `total` of a temperature is
now refused, where it used to be the sum, and `sum` remains for those who want degree days.

A parameter without an id in ecCodes now takes its name and units from the WMO's table. If that has none
either, nothing is averaged or interpolated. This refuses some local parameters that were plain numbers. The
fallback is for GRIB2 only: for GRIB1, ecCodes answered from ECMWF's table 128 whatever the centre,
and called an ocean current's direction "Direct solar radiation".

Which totals can be negative goes by their names. The default is that one cannot, so an unknown total
that falls is refused by name. The exceptions were checked against the accumulations that ecCodes defines in
tables 128, 228 and 231.

## How far a total may fall

| Option | Why not, or why |
| --- | --- |
| A fixed share of the value | The rounding follows the whole field's range, so a dry cell beside a wet one moves by far more than its own value suggests |
| Put each field's packing into the plan | The catalog does not have it, and every site would have to send it before anything is read |
| **Nodes read each field's packing step, and it travels beside the values** | A difference is finished on a node, at a site or in the client, and each of them can then check it |

The step comes from the index headers in one native call, or from a stripe's head. Only packings that
are decoded one by one anyway have their message read again. A total may fall by the sum of its two
steps, which is twice what rounding explains, so that a field that was packed twice passes.

Setting each negative difference to zero is the usual cure, and it is biased: the falls are dropped and
the rises are kept, so a dry cell gains rain with every step. Here the differences keep their
sign, and the next stage's result is raised to zero. A month's sum is then the last total minus the first.

An area's mean was first taken before subtracting, which is far less work and can use stored block sums. But a storm in half of the cells hid
that all had been emptied, and the day lost 8 mm without a mark. Rain is now subtracted cell by cell. Daily global means of 32 sealed fields of a million cells
took 420 ms, against 189, in one run each, and more is lost where block sums would have served. An emptied total is still not noticed if every cell asked for gains more
in that step than it held.

## Uneven steps

Fractions and deviations now take the mean's weights, and stay exact. For percentiles, repeating each
value by its weight was the first idea. With years of 365 and 366 days it turns an interpolated
percentile into a step function, so xarray's weighted quantile was taken, which moves smoothly away from NumPy's.

## Interpolation first

Nodes reduce cells, and a place's four cells may lie on different nodes. Treating each place as a small
region would have kept the work there, but rounds otherwise than a plain interpolation does, so a count
could disagree with the series that it counts. Means and sums could be taken first, but not where a cell is
missing at only some times. So with `linear` the fields travel to the client, which interpolates and then runs the stages.

Medians in ms for 2,922 daily fields on one site, on a busy machine, with both versions run side by side:

| | Before | Now |
| --- | --- | --- |
| A point's monthly means | 7.5 | 8.1 |
| A point's monthly sums of a running total; sealed | 12.4; 9.2 | 14.3; 11.5 |
| Yearly means on a new grid of 6,000 points | 26 | 646 |

The client has the fields, so it can see whether a cell is missing at only some times. If none is, and the stages only add up, it now reduces
first and interpolates the results. For 5,856 points that took 37 to 39 ms, against 740 to 1,120, in three alternating runs on a busy machine. It
costs the last bits, so points keep the plain order. The fields still travel: having nodes reduce them would need a second request whenever a result is NaN.

## Older processes

Every site and the client work out the plan for themselves. One of the last release would ignore
`year_starts` and the new weights, and its partial results would be merged with others' in silence. So a plan
that differs from that release's travels under another tag, which it cannot decode. All other plans keep
the old one. The released client was tried: it reads plain means as before, and refuses rain by day.
One change is not gated, because the planner cannot tell cheaply: the length of a period's last instant, if a
longer gap follows it.
