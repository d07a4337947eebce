# 2057. Netcdf in threads crashes

**Status.** Open.

**Found by.** A model testing rights and libraries.

**How it showed.** Four threads share a `Lake`, and each ingests or saves its own NetCDF files. The program dies of SIGSEGV or SIGBUS, or gets an HDF error.

**Cause.** By reading: `client/cf/opening.py`, `_open` and `Source.read`, and `client/export/netcdf.py`, `write_netcdf`, call netCDF4 with no lock. That library frees the GIL and is not thread-safe.

**Fix.** None has been tried.

**Tests.** `test_threads_read_and_write_netcdf` in `tests/client/test_in_a_program.py` is expected to fail.
