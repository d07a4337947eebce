# A process's first uploads from two threads can fail in an import

**Status:** fixed.

**Found by:** a model testing the storage core.

**How it showed:** In a new process, one thread puts its first field of 8 MiB or more, and another calls `ingest` for the first time a few milliseconds later. The `put` raises `_frozen_importlib._DeadlockError`. A program with nine writing threads met it at each of three starts, on Python 3.11.

The promise: threads may share a `Lake`, and every error derives from `CubelakeError`.

**Cause:** `OutgoingUpload._place` in `client/write/upload.py` imports `cubelake.grib` late, and that package imports `grib.messages.bundles`. `Lake.ingest` imports `bundles` late too, and so takes the two modules' locks in the other order.

**Fix:** The client imports `cubelake.grib` at its start. It was the only package that the client loaded late and whose `__init__` imports its own modules.

**Cost:** about 30 ms at the first `connect` of a process.

**Tests:** `tests/cluster/writing/test_racing_writers.py::test_threads_may_make_their_first_uploads_together`.
