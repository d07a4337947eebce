"""What a node's reads are waiting for at other disks. Gateways judge that, and nodes never do."""

import contextlib
from collections.abc import Iterator

from cubelake.node.calls import Awaited, ListWaits
from cubelake.runtime import runtime


class Awaiting:
    def __init__(self) -> None:
        self._calls: dict[object, tuple[str, list[str], bool, float, float]] = {}

    @contextlib.contextmanager
    def call(self, disk: str, helpers: list[str], work: float, *, bulk: bool) -> Iterator[None]:
        """`work` is the seconds that a healthy helper might take."""
        self._calls[call := object()] = disk, helpers, bulk, runtime().monotonic(), work
        try:
            yield
        finally:
            del self._calls[call]

    async def tell(self, call: ListWaits, body: memoryview) -> list[Awaited]:
        """The oldest of each disk's calls to each helper."""
        now, oldest = runtime().monotonic(), dict[tuple[str, str, bool], Awaited]()
        for disk, helpers, bulk, began, work in self._calls.values():
            for way in [(disk, helper, bulk) for helper in helpers]:
                oldest.setdefault(way, Awaited(*way, now - began, now - began - work))
        return list(oldest.values())
