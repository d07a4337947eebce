# 313. A far cell after `coarsen`, a flat ring, and an area that is short

**Status:** fixed.

**Found by** a model trying the known issues.

**How it showed.** After two `coarsen`, New York got a cell at Greenwich. A ring round the globe at 40°N with one step of 70° was read as a thin band. An area partly off a regional grid gives only the cells on it, with no mark.

**Cause.** xarray makes a plain coordinate of a coarsened one. Only rings beyond 50° were doubted. A selection of cells never works out how much of the shape the grid covers.

**Fix.** Any coordinate that was coarsened keeps its guard. A ring within one hemisphere that closes by a short step is refused, with how to write each reading.

A polygon, circle or path that reaches beyond a grid is listed as `uncovered` with its `share_covered`, by the sampling that area statistics use.
A box is not: `area` crops a field, as in MARS, and a box round the world is the usual way to ask for all of a regional grid. Marking an answer that was not asked to be partial was rejected, since such a program does not look for the mark.

**Cost.** Some very wide, coarse polygons need one more vertex. A program whose shape reaches beyond a grid must pass `partial`.
On a grid that is not known to be global, a polygon costs 1,024 more searches for a nearest cell, and a circle, a corridor or a polygon near the rim up to 65,536.

**Tests.** `tests/gridded/test_same_place.py`, `tests/geometry/test_parsing.py`, `tests/gridded/test_partly_off_a_grid.py`.
