# 313. A far cell after `coarsen`, a flat ring, and an area that is short

**Status:** partly fixed.

**Found by** a model trying the known issues.

**How it showed.** After two `coarsen`, New York got a cell at Greenwich. A ring round the globe at 40°N with one step of 70° was read as a thin band. An area partly off a regional grid gives only the cells on it, with no mark.

**Cause.** xarray makes a plain coordinate of a coarsened one. Only rings beyond 50° were doubted. A selection of cells never works out how much of the shape the grid covers.

**Fix.** Any coordinate that was coarsened keeps its guard. A ring within one hemisphere that closes by a short step is refused, with how to write each reading.

The third is open. Every stored value in the area is delivered with its place, and an area statistic is marked. A mark on plain cells would refuse every box that is wider than its grid, which the manual allows.
Marking only polygons and circles would be the next thing to try.

**Cost.** Some very wide, coarse polygons need one more vertex.

**Tests.** `tests/gridded/test_same_place.py`, `tests/geometry/test_parsing.py`, and as an expected failure `tests/client/test_open_doubts.py`.
