"""A timer that one thread sets and another waits for, and that wakes nobody until it rings."""

import ctypes
import io
import os
import struct
import time

_libc = ctypes.PyDLL(None, use_errno=True)  # Its calls are too short to give up the GIL for.
_TIMES = struct.Struct("4l")  # the period and the first delay, each in seconds and nanoseconds
_OFF = bytes(_TIMES.size)


class Alarm:
    """Its descriptor becomes readable when it rings, and closes with the last reference."""

    def __init__(self) -> None:
        if (fd := _libc.timerfd_create(time.CLOCK_MONOTONIC, os.O_NONBLOCK | os.O_CLOEXEC)) < 0:
            raise OSError(ctypes.get_errno(), "no timer can be made")
        self._file, self.fd = io.FileIO(fd), fd

    def __del__(self) -> None:
        if hasattr(self, "_file"):
            self._file.close()

    def ring_every(self, seconds: float) -> None:
        period = divmod(int(seconds * 1e9) + 1, 10**9)
        _libc.timerfd_settime(self.fd, 0, _TIMES.pack(*period, *period), None)

    def stop(self) -> None:
        _libc.timerfd_settime(self.fd, 0, _OFF, None)

    def has_rung(self) -> bool:
        """Since it was last asked, or set."""
        return bool(self._file.read(8))
