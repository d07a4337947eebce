# 658. A refused ingest has still replaced the grid file

**Status:** open.

**Found by** a model testing the clients and connectors.

**How it showed.** `cubelake ingest --grid FILE --replace-grid` was refused, since other bytes were saved for its key. It said nothing of the grid file. Yet that was replaced, for every run on that grid at the site, and an earlier field's area mean went from 278.58 to 279.17. The command suggests `--replace-grid` itself when a wrong file is given. The release does the same.

**Cause.** `Lake.ingest` saves the grid file first, as an upload of its own. Only its docstring says so.

**Fix.** None yet. Replace the file after the fields are saved, or at least say in the refusal that it was replaced.

**Tests.** `tests/client/test_refused_grid_file.py`, as an expected failure.
