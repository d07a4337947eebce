# 408. The client hangs in a forked child, is slow to write NetCDF, and dies if a file is cut

**Status:** fixed.

**Found by** a model testing the clients, and one checking what the code assumes of its libraries.

**How it showed.**

- A child that was forked while another thread read a result hung for good at its own first result (K1).
- One point of one GFS step took about 12 minutes to save as NetCDF (K6).
- A file that was cut during `ingest` killed the caller with SIGBUS.

**Cause.** On Python 3.11, `functools.cached_property` holds one lock for all instances, and the child inherited it locked. The NetCDF writer visited all
512,670 combinations of the variables' keys, of which 344 had a field. Files over 4 MiB were mapped.

**Fix.** The client's cached properties take no lock (`model/caching.py`). The writer visits only the combinations that are present. Files are read, not mapped.
That alone would take a file that is cut between two messages for a whole one, and save half a step. So a file's size and time of change are compared
after it is surveyed and after each piece is sent, and a file that has changed is refused before that upload is committed.

**Cost.** `ingest` reads each large file twice in full, where the first pass used to touch only the headers. A file that is still growing is refused.

**Tests.** `tests/client/test_forking.py`, `tests/client/test_changing_files.py`, and
`tests/client/test_netcdf.py::test_only_the_combinations_of_keys_that_have_fields_are_visited`.
