# Finding a place, in every interface

## The problem

`extract`, EDR, Polytope and the page all asked a site for a point's cell. The lazy view had three
ways of its own, and each could give a plausible wrong number:

| View | What it did | Example |
| --- | --- | --- |
| A regular grid | Left it to xarray, for which a longitude is a plain number | Greenwich for New York |
| Narrowed by a feature | Took the nearest cell that the view had | Europe for Sydney |
| After one selection of cells | Lost its index | A crash |

The rule is now that a point has one cell, which `Grid.nearest` finds, and that a view either holds
that cell or lists the point. "The nearest cell within some distance" was the other candidate. It needs
a distance for each grid, and it disagrees with `extract` along every outline. It remains as `tolerance`.
The price is that a view of every fourth column refuses most points until a tolerance is given.

An unstructured grid's cells are not known to the client. But an area's answer already carries the
ring of centres around it, for drawing corners, and with those the nearest cell comes out the same.

## Regular grids and xarray

| Option | Why not, or what it cost |
| --- | --- |
| One index over latitude and longitude | From reading xarray's aligner: it matches indexes by their coordinates and type, so `view - climatology` would fail |
| Subclasses of Dataset and DataArray with their own `sel` | Not tried. Functions that build a new array would return the plain class, and the fault with it |
| A subclass of the pandas index | Not tried. A slice across Greenwich is not a slice, and xarray insists on one there |
| **A subclass of xarray's index for each axis, whose type compares equal to its parent's** | It leans on how xarray aligns, which a test pins |

Two indexes are asked apart, but on a sphere the nearer row depends on the longitude too. The first
guess was that this sliver could be left, and documented. Then the first comparison on real grids met
it twice in 56 grids, once at 63.744° between rows at 62.5° and 65°. So the rows are now worked out
last, when xarray merges its indexes' answers, from the longitudes of the same call.

On other grids the index now follows `isel`. It was first one index over both coordinates, but xarray refuses
to replace one of an index's two, so `assign_coords(longitude=...)` broke on narrowed views. Each coordinate now
has its own, and they meet as rows and columns do. A traceback can keep half of a failed call alive, so two halves
pair only if the same frame of xarray asked for them.

`interp` asks no index, so it cannot be made to go round, short of patching xarray. Its linear and nearest
methods do ask the coordinate for the columns around their targets, and are refused there. Its cubic ones ask
nothing, and still give NaN. `reindex` gave a far column too, and now goes round. `coarsen` builds a
plain index, but from what each coordinate returns, so that is where a far row or column is refused. A second `coarsen` loses this.
`assign_coords` asks nothing of the view, and its numbers may be in any unit, so they stay xarray's.

## A point off a regional grid

One point of thousands refused the whole request, also with `partial`. Dropping such points would have
shifted every later column against the user's list. So a point keeps its column, with NaN and its own
coordinates, and is listed.

The site sends the point's column as a number past the last real one. The obvious -1 was rejected: the
last release's client would index with it, and give the last cell's values. With a number past the end it
raises an IndexError, so a client now says in a header that it reads such answers, and others are refused by name. A site does this only for an entry gateway that says it
lists such points, so an older gateway never passes NaN on unmarked, and no format gate is needed.

A test with a statistic found a mistake: any missing entry made the plan think that fields were lacking,
and the other points' maxima were marked incomplete.

## Poles

Interpolation kept to the last row beyond it, so a pole had as many values as the target had columns.
It now runs from that row to the mean of four cells a quarter turn apart. That is the whole first ring of
HEALPix. The whole ring of a Gaussian grid would have made every place's list of corners thousands long.

That mean is wrong for a wind: a steady flow over the pole has components that average to zero. The site
therefore sends both sets of weights for the few places near a pole, and the client chooses by variable.

A ring in degrees around a pole was read as written, which gave the sliver between it and one chord. Whether
a ring goes round cannot be told from its winding alone, since a triangle with one side of 200° winds too.
It is taken to go round if no step passes 60° and its closing step is like the others. A coarser ring that
stays beyond 50° of latitude is refused, and any other is read as written.

## Ids

The best title won, so `id,city` gave two assets called Paris. Preferring the unique column would have
renamed the stations of files that worked. Points now carry both, as `station` and `id`.

Two station files and two GeoJSON files were saved again in 214 ways. None was misread silently.
Four real outlines, which GDAL saved as shapefiles and GeoPackages in some 25 reference systems, gave the means of their
GeoJSON, but for Russia in Robinson's projection, which was refused at the map's edge. Files that were then edited in place
did not: a basin marked as deleted in the `.dbf` still counted, silently, and so would an old outline that only the `.shx` passes by.

## Maps

Above 30,000 cells a map was dots, which made stripes on reduced grids. Below that it was a Voronoi
diagram with guessed limits. Now each pixel asks for its cell as a point would, which is one method for
every grid, and a picture of what `extract` gives. The 1.9 million cells of a Lambert grid took 3.9 s, against
8.7, on a busy machine. The coasts are the web page's file.
