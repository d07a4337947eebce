# 2054. Interrupted zarr save ruins old store

**Status.** Fixed.

**Found by.** A model testing the clients.

**How it showed.** Ctrl-C while `extract -o a.zarr` or `save` replaces an older store throws the finished new store away, and leaves the old one half deleted. It still opens with `partial=false`, and its lost chunks read as NaN. The window is as long as the old store takes to delete.

**Cause.** `client/resources/files.py`, `drafting` deletes the old store in place before it renames the draft.

**Fix.** The old store is renamed into the draft's folder, and deleted with that. If the draft does not take its place, it is renamed back.

**Cost.** A process that is killed between the two renames leaves both stores whole in the hidden folder, and none at the path.

**Tests.** `tests/client/test_own_files.py`.
