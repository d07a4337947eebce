# With the lowest allowed libraries, a Zarr store runs its own code

**Status.** Fixed.

**Found by.** A model testing rights and libraries.

**How it showed.** With numcodecs 0.16.1, ingesting a store with the codec `pickle` ran its chunk.

**Cause.** Nothing set a lowest numcodecs.

**Fix.** It is 0.16.6, which refuses to unpickle. A program can turn that off, so a store that names this codec is also refused before it is opened. `scripts/check-installs` runs the tests of NetCDF, Zarr and calendars on the lowest versions.

**Cost.** None.

**Tests.** `test_a_pickled_chunk_is_not_run` in `tests/cf/test_links.py`.
