"""A timer that any thread sets, and that wakes the event loop only if it rings."""

import asyncio
import ctypes
import io
import os
import struct
import time
from collections.abc import Callable
from typing import Protocol

_libc = ctypes.PyDLL(None, use_errno=True)  # Its calls are too short to give up the GIL for.
_TIMES = struct.Struct("16x2l")  # no period, and the moment in seconds and nanoseconds
_ABSOLUTE = 1


class Alarm(Protocol):
    def set(self, moment: float) -> None:
        """By the monotonic clock, in place of any other. With 0 it does not ring."""


class TimerFile:
    def __init__(self, ring: Callable[[], object]) -> None:
        if (fd := _libc.timerfd_create(time.CLOCK_MONOTONIC, os.O_NONBLOCK | os.O_CLOEXEC)) < 0:
            raise OSError(ctypes.get_errno(), "no timer can be made")
        self._file, self._fd = io.FileIO(fd), fd
        asyncio.get_running_loop().add_reader(fd, lambda: self._file.read(8) and ring())

    def __del__(self) -> None:
        if hasattr(self, "_file"):
            self._file.close()

    def set(self, moment: float) -> None:
        times = _TIMES.pack(*divmod(int(moment * 1e9), 10**9))
        _libc.timerfd_settime(self._fd, _ABSOLUTE, times, None)
