# On a global ocean mesh, a shape that takes in land is now refused

**Status.** Fixed.

**Found by.** A model testing the clients and connectors.

**How it showed.** A global mesh has no cells on land, as FESOM's and ICON's ocean have none. A polygon or a circle over a coast raised `Incomplete`, with `share_covered=0.733`. The last release gives its sea cells. The changelog's upgrade step and the manual speak only of a regional grid, so a program for global ocean data breaks unwarned (V10).

**Cause.** `share_on_grid` in `geometry/regions/sampling.py` now judges plain extractions too. An unstructured grid never counts as global, and its land is off the grid.

**Fix.** A mesh that has cells all round the globe, and beyond 60° towards both poles, counts as global for an extraction.

**Cost.** None.

**Tests.** `tests/client/test_ocean_mesh.py`.
