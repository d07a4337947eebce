# 637. A copy leaves the grid file behind if the target has withdrawn its own

**Status:** fixed.

**Found by** a model testing the fixes of corrections and withdrawals.

**How it showed.** The target had withdrawn a wrong file for the run's grid. `copy` succeeded, but every request for a place in the copy was refused, though a copy is to keep its grid file.
The fix of [617](617-copy-takes-targets-grid-file.md) left this.

**Cause.** The target fetched the file only if it had never had one.

**Fix.** It fetches the file whenever it has none that can be read.

**Cost.** None.

**Tests.** `tests/client/test_grid_file_versions.py`.
