# 2054. Interrupted zarr save ruins old store

**Status.** Open.

**Found by.** A model testing the clients.

**How it showed.** Ctrl-C while `extract -o a.zarr` or `save` replaces an older store throws the finished new store away, and leaves the old one half deleted. It still opens with `partial=false`, and its lost chunks read as NaN. The window is as long as the old store takes to delete.

**Cause.** By reading: `client/resources/files.py`, `drafting` deletes the old store in place before it renames the draft.

**Fix.** None has been tried.

**Tests.** `test_an_interrupted_save_leaves_a_whole_store` in `tests/client/test_in_a_program.py` is expected to fail.
