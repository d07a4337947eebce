# Polytope cannot interpolate an unstructured grid to a fine one

**Status:** fixed.

**Found by:** a model testing the clients and connectors.

**How it showed:** `retrieve` of fields on an unstructured grid with a `grid` of over 4,000,000 points, such as a global 0.125/0.125. The lake says that a grid file is needed, though it has one. 0.25/0.25 works.
A sound request is refused, with advice that cannot help.
docs/polytope.md promises interpolated GRIB, and docs/limits.md allows 60,000,000 points as GRIB through Polytope.

**Cause:** `_from_whole_fields` (`frontends/polytope/regridding.py`) calls `grids.get(header.grid)` with no coordinates.

**Fix:** The worker asks each site that holds the fields for the cells of one of them, at the download's snapshot, and refuses if they differ.

**Cost:** one more field is read at each site, for such grids only.

**Tests:** `tests/client/test_grid_file_versions.py`: `test_polytope_interpolates_to_a_fine_grid_by_the_grid_file`.
