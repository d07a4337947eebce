# Gridded results and interpolation

## The problem

A box came back as a list of centres, which CDO cannot remap. Destination Earth's examples ask for `grid: O2560`,
with or without an `area`, and were refused.

## Which library

| Library | Finding |
| --- | --- |
| earthkit-regrid, MIR, xESMF | Made for whole fields or whole grids, where we must first learn which few cells to read. Not tried |
| SciPy's Delaunay for every grid | 13.4 s, with an RMS error of 5.8e-4. On rows, four cells often share a circle, so a value would depend on the box asked |
| **Two rows, and two cells in each, with SciPy's spline basis for the weights** | 0.04 s, and 6.4e-4 |

Both are for Europe at 0.25° (41,811 points) from nside 1024, on a wave of 9°, on one core of a busy machine. So
rows serve every grid that has them, and Delaunay the unstructured ones. Finding the cells around a point, and the
weighted sum, are our own code. Tests hold the result to CDO's `remapbil` and SciPy's `RegularGridInterpolator`.

## Where it runs

The site chooses cells and weights, and the client applies them. That is one round trip, works in a plain install,
and needs no grid file at the client, which can be 500 MB. Nodes know nothing of it. The price is 76 bytes a point
in the answer, hence the limit of 4 million points. O2560 over Europe (876,649) takes the gateway 3.3 s.

GRIB needs each message's header too, which nodes could already give. A whole O2560 has 26 million points, so there a
worker downloads the fields and interpolates in batches: 32 s and 1.3 GB for one. A test holds both ways to the same bytes.
ecCodes places the cells of each new header before any is sent, since a reduced grid's sub-area is easily misread.

## Shapes

A box on a rotated grid is no rectangle there. Reading the enclosing rectangle would change what `series()` holds,
so the Dataset pads it with NaN. `series.longitude` keeps [0, 360), and only Datasets run on across Greenwich.
An unstructured grid's file keeps no corners, so the site sends the ring of cells around an area, and the client takes
Voronoi cells. CDO's areas from the corners are within 1% of ours on all seven kinds of grid tested.

## What went wrong

- A fast path for `series.values` was merged beside this work, and returned the stored cells for interpolated points.
  The first test on a cluster found it.
- The grid's description took the place in a frame where the release sends cell areas, so its clients could read no box.
  It showed only because the release's CSV writer was being timed.
