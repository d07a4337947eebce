# 2057. Netcdf in threads crashes

**Status.** Fixed.

**Found by.** A model testing rights and libraries.

**How it showed.** Four threads share a `Lake`, and each ingests or saves its own NetCDF files. The program dies of SIGSEGV or SIGBUS, or gets an HDF error.

**Cause.** `client/cf/opening.py`, `_open` and `Source.read`, and `client/export/netcdf.py`, `write_netcdf`, call netCDF4 with no lock. That library frees the GIL and is not thread-safe.

**Fix.** Every use of the NetCDF library by the client holds one lock, which a fork waits for.

**Cost.** Threads write NetCDF files one at a time. The lock includes xarray's ([3012](3012-netcdf-beside-xarray.md)), but a program's own calls to netCDF4 take neither.

**Tests.** `test_threads_read_and_write_netcdf` in `tests/client/test_in_a_program.py`.
