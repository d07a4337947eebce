# 658. A refused ingest has still replaced the grid file

**Status:** fixed.

**Found by** a model testing the clients and connectors.

**How it showed.** `cubelake ingest --grid FILE --replace-grid` was refused, since other bytes were saved for its key. It said nothing of the grid file. Yet that was replaced, for every run on that grid at the site, and an earlier field's area mean went from 278.58 to 279.17. The command suggests `--replace-grid` itself when a wrong file is given. The release does the same.

**Cause.** `Lake.ingest` saves the grid file first, as an upload of its own. Only its docstring says so.

**Fix.** The file is checked first, and replaces another only after the fields are saved.

Any writer could also replace the file of other people's open runs. Now only the [owner](../owners-and-publishing.md) of every run on that grid, or an admin, can replace or withdraw it.

A writer who may not replace it then had its fields saved by a call that failed. So the client first tries the replacement as a dry run, which checks the right.

**Cost.** Until the call returns, its fields are placed by the old file.

**Tests.** `tests/client/test_grid_files.py`.
