"""The NetCDF library is not thread-safe, and frees the GIL. Every use of it holds this lock."""

import contextlib
import os
import sys
import threading


class _Lock:
    """It includes xarray's lock, so its holder must not call what takes that. It can be nested."""

    def __init__(self) -> None:
        self._own, self._depth, self._xarrays = threading.RLock(), 0, contextlib.ExitStack()

    def __enter__(self) -> None:
        with contextlib.ExitStack() as taking:
            taking.enter_context(self._own)
            backend = sys.modules.get("xarray.backends.netCDF4_")
            if not self._depth and (lock := getattr(backend, "NETCDF4_PYTHON_LOCK", None)):
                self._xarrays.enter_context(lock)
            self._depth += 1
            taking.pop_all()

    def __exit__(self, *_: object) -> None:
        self._depth -= 1
        if not self._depth:
            self._xarrays.close()
        self._own.release()


NETCDF_LOCK = _Lock()

if hasattr(os, "register_at_fork"):  # A child must not begin in the middle of another's call.
    os.register_at_fork(
        before=NETCDF_LOCK.__enter__,
        after_in_parent=NETCDF_LOCK.__exit__,
        after_in_child=NETCDF_LOCK.__exit__,
    )
