"""Keeps what follows from a grid and a feature, since a viewer asks for it frame after frame."""

import hashlib
import pickle
from collections.abc import Callable
from typing import Any, TypeVar

import msgspec
from cachetools import TTLCache

from cubelake.errors import Outgrown
from cubelake.runtime import runtime
from cubelake.scheduling.compute_pool import Workshop
from cubelake.scheduling.effort import Size

T = TypeVar("T")
KEPT_BYTES, KEPT_SECONDS = 192 << 20, 600  # The bands of maps may take as much again.
LEAST_BYTES = 256 << 10  # Less is quick to work out again.
_OUTGROWN = object(), 1024


class KnownGeometry:
    """Requests share its results, and so never change them."""

    def __init__(self, threads: Workshop) -> None:
        self._threads = threads
        self._kept = TTLCache[bytes, tuple[Any, int]](
            KEPT_BYTES, KEPT_SECONDS, runtime().monotonic, lambda kept: kept[1]
        )

    async def run_as(
        self, size: Size, allowance: float, work: Callable[..., T], *arguments: object
    ) -> T:
        """As `Workshop.run_as`. Work that has once outgrown its size does so at once."""
        self._kept.expire()
        terms = msgspec.msgpack.encode((size, allowance, work.__name__, arguments))
        if (kept := self._kept.get(key := hashlib.blake2b(terms).digest())) is _OUTGROWN:
            raise Outgrown(f"the work is more than {size}")
        if kept:
            return kept[0]
        try:
            result = await self._threads.run_as(size, allowance, work, *arguments)
        except Outgrown:
            self._kept[key] = _OUTGROWN
            raise
        if LEAST_BYTES <= (held := _bytes_in(result)) <= KEPT_BYTES:
            self._kept[key] = result, held
        return result


def _bytes_in(result: object) -> int:
    arrays = list[pickle.PickleBuffer]()
    rest = pickle.dumps(result, 5, buffer_callback=arrays.append)
    return len(rest) + sum(one.raw().nbytes for one in arrays)
