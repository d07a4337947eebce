"""Runs ecCodes in child processes, because corrupt input can make it abort or segfault."""

import functools
import importlib.util
import signal
from collections.abc import Callable
from typing import Any, TypeVar

from cubelake.errors import BadGrib, Unavailable
from cubelake.grib.codes import keep_eccodes_geometry, library
from cubelake.host.pool import ChildEnded, Invocation, ProcessPool

Result = TypeVar("Result")
CRASHES = [
    -each for each in signal.Signals if each.name[3:] in ("SEGV", "ABRT", "BUS", "FPE", "ILL")
]


class Children:
    """Up to `size` processes. With `calls_each`, a further one only after each so many calls.

    Before a process takes calls, it has ecCodes load the tables that `keys` need.
    """

    def __init__(
        self, size: int, time_limit: float, calls_each: int = 0, keys: tuple[str, ...] = ()
    ) -> None:
        setup = Invocation(_load, keys)
        self._time_limit = time_limit
        self._pool = ProcessPool(
            size, time_limit=time_limit, setup=setup, calls_each=calls_each, quiet=True
        )

    def start(self) -> None:
        """Blocks until one process is ready, and keeps one ready from then on."""
        try:
            self._pool.start()
        except ChildEnded as ended:
            raise Unavailable(f"the process that runs ecCodes {ended}") from None

    def call(self, function: Callable[..., Result], *arguments: Any) -> Result:
        """Blocks, and is thread-safe. A crash or a hang is the input's fault: BadGrib."""
        if not _is_installed():
            raise ModuleNotFoundError("No module named 'eccodes'", name="eccodes")
        try:
            return self._pool.call(function, *arguments)
        except ChildEnded as ended:
            if ended.hung:
                why = f"ecCodes was still on it after {self._time_limit:g} s"
            elif ended.status in CRASHES:
                why = "ecCodes crashed on it"
            else:
                raise Unavailable(f"the process that runs ecCodes {ended}") from None
            raise BadGrib(f"the message is corrupt: {why}") from None

    def close(self) -> None:
        self._pool.close()


@functools.cache
def _is_installed() -> bool:
    """A child that cannot import it would only end, and not say why."""
    return importlib.util.find_spec("eccodes") is not None


def _load(*keys: str) -> None:
    keep_eccodes_geometry()
    codes = library()
    handle = codes.codes_grib_new_from_samples("GRIB2")
    for key in keys:
        codes.codes_get(handle, key)
    codes.codes_release(handle)
