# No lake starts on Python 3.15

**Status.** Fixed.

**Found by** a model that installed the package on the newest Python.

**Cause.** `sqlite3.connect` there takes its timeout only by name. Also, h5py had no wheel for 3.15, so the install needed HDF5's headers.

**Fix.** The timeout is named, and the package no longer uses h5py.

**Cost.** None.

**Tests.** `tests/host/test_runtime.py`. The README's install and demo were also run on Python 3.15.1.
