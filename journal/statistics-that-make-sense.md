# Statistics that make sense

## The problem

A day's rain came to 132 mm for 24, because totals since the start were added up. Hourly and
six-hourly means counted equally, 350° and 10° averaged to 180°, rain and snow to freezing rain, and
a grid from 0° to 360° had 1.014 spheres.

## Running totals

They could be known by a flag on the variable, or by their periods. GFS settles it: 0-3, 0-6, 6-9
and 6-12 have timespans of 3 and 6 hours, and none is marked. So within a run, totals or means that
share their start are running, whatever they are called. That covers IFS, GFS and ERA5-Land alike.

The first total of a run is a stretch of its own, unless it reaches back over a period's start or
into what another run gives. Then it is only subtracted. If that holds for one run it is applied to
all, or `step=6/to/18` would give an extra morning for the first run alone. Runs that still overlap
are refused: choosing the newest would be a silent default.

The difference comes first, since the maximum of totals says nothing of the maximum of what fell.
Only an area's mean or sum goes before it, so that block sums serve running totals too.

## "For the dates asked"

`date` picks runs, and ERA5's start at 06 and 18.

| Option | Why not |
| --- | --- |
| With a stage over time, dates always mean valid days | `date=20210101, step=0/to/240` must go on giving ten days |
| Leave it to the key `valid` | The obvious request would still be refused |
| **Ask as given. If several short runs, or local time, cut the days, ask again by valid time** | It costs such requests a round trip, and changes only those that were refused |

## Weights

Means weigh by length, divided by the greatest common divisor, so equal lengths give the bits that
they always gave. An earlier stage's sums, counts and extremes count equally: the mean of thirty
annual totals should not favour leap years. The mean of stored totals of different lengths is
refused, since neither weighting answers a question that anyone asks.

`sum` of a rate still adds the values as stored, because the manual said so. `total` multiplies
by seconds.

## Half a basin

The share that a regional grid covers could come from the cells' weights, but by centres those
miss a small shape's area by tens of percent even on a global grid. So points are scattered over the
shape, and the grid says which are off it. That works on every grid, and gives three digits. Global
grids skip it, and so does a shape whose box is inside.
