"""The NetCDF library is not thread-safe, and frees the GIL. Every use of it holds this lock."""

import os
import threading

NETCDF_LOCK = threading.RLock()

if hasattr(os, "register_at_fork"):  # A child must not begin in the middle of another's call.
    os.register_at_fork(
        before=NETCDF_LOCK.acquire,
        after_in_parent=NETCDF_LOCK.release,
        after_in_child=NETCDF_LOCK.release,
    )
