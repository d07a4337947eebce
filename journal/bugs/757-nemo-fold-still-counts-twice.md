# NEMO's northern fold still counts twice, in newer files and on V points

**Status.** Fixed.

**Found by.** A model testing the clients and connectors.

**How it showed.** On made-up meshes that fold about a row of T points, as ORCA025 does, the area sum of 1 was too large (T3). In the layout of NEMO 4.2, half of the last row counted twice. In the older layout, a whole row of V points did. The manual says that the cells which NEMO repeats at its fold weigh nothing, also on edges and vertices. No real mesh was tried, and there the error is one row across the Arctic.

**Cause.** `_nemo_halo` in `client/inputs/gridfiles.py`, from the fix of [618](618-nemo-halo-counts-twice.md), looks for a fold only if the side columns repeat, which they do not since 4.2. It also compares only the last three rows, and the last row of V and F points repeats the fourth last.

**Fix.** Repeated cells are sought in the last four rows of every NEMO file. No real mesh was tried.

**Cost.** A file that was sent before must be sent again, with `--replace-grid`.

**Tests.** `tests/client/test_nemo_fold.py`.
