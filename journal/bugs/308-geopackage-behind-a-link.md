# 308. A GeoPackage behind a link loses its saved edits

**Status:** fixed.

**Found by** a model checking what the code assumes of libraries.

**How it showed.** While an editor had the file open, the old shapes were read through a link to it.

**Cause.** SQLite's log was looked for beside the link, and it lies beside the target.

**Fix.** It is looked for beside the target.

**Cost.** None.

**Tests.** `tests/client/test_shapes.py`.
