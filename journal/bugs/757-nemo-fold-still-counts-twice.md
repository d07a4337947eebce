# NEMO's northern fold still counts twice, in newer files and on V points

**Status.** Fixed.

**Found by.** A model testing the clients and connectors.

**How it showed.** On made-up meshes that fold about a row of T points, as ORCA025 does, the area sum of 1 was too large (T3). In the layout of NEMO 4.2, half of the last row counted twice. In the older layout, a whole row of V points did. The manual says that the cells which NEMO repeats at its fold weigh nothing, also on edges and vertices. No real mesh was tried, and there the error is one row across the Arctic.

**Cause.** `_nemo_halo` in `client/inputs/gridfiles.py`, from the fix of [618](618-nemo-halo-counts-twice.md), looks for a fold only if the side columns repeat, which they do not since 4.2. It also compares only the last three rows, and the last row of V and F points repeats the fourth last.

**Fix.** Repeated cells are sought in the last four rows of every NEMO file. No real mesh was tried.

A file that an earlier release stored needs no resending: `geometry/grids/repeated.py` finds its repeated cells when areas are first used. Refusing statistics until it was sent again was weighed, but a stored file has no mark of its release or its origin, so the cells had to be found in any case.

**Cost.** One sort of the grid's cells in each process that uses its areas.

**Tests.** `tests/client/test_nemo_fold.py`.
