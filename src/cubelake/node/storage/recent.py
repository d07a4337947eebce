"""The files that a node keeps open because they were used lately."""

import contextlib
import os
import resource
from collections import OrderedDict
from pathlib import Path
from typing import Generic, TypeVar

K = TypeVar("K")
V = TypeVar("V")
FEWEST, MOST = 256, 8192
BUDGET = 128 << 20  # bytes of memory, unless the fewest take more


def announce(paths: list[Path], length: int = 0) -> None:
    """Has the kernel read ahead in all the files, so that opening them waits only once."""
    for path in paths if len(paths) > 1 and hasattr(os, "posix_fadvise") else ():
        with contextlib.suppress(OSError), path.open("rb", buffering=0) as file:
            os.posix_fadvise(file.fileno(), 0, length, os.POSIX_FADV_WILLNEED)


class Recent(Generic[K, V]):
    """Drops the least recently used. Not thread-safe."""

    def __init__(self, budget: int | None = None, most: int = MOST, share: float = 1 / 8) -> None:
        """It keeps at most `most` entries, and that `share` of the process's limit of files."""
        self.has_overflowed = False
        self.values: dict[K, V] = {}  # Any thread may look here, which counts as no use.
        self._sizes: OrderedDict[K, int] = OrderedDict()
        self._bytes = 0
        self.resize(budget or BUDGET, most, share)

    def resize(self, budget: int, most: int = MOST, share: float = 1 / 8) -> None:
        """Any thread may call this. It takes effect with the next entry."""
        self._budget = budget
        files = resource.getrlimit(resource.RLIMIT_NOFILE)[0]
        self._most = most if files == resource.RLIM_INFINITY else min(most, int(files * share))

    def __contains__(self, key: K) -> bool:
        return key in self.values

    def use(self, key: K) -> V | None:
        if key in self._sizes:
            self._sizes.move_to_end(key)
        return self.values.get(key)

    def put(self, key: K, value: V, size: int) -> None:
        self.pop(key)
        self.values[key], self._sizes[key] = value, size
        self._bytes += size
        while len(self.values) > (
            FEWEST if self._bytes > self._budget else max(FEWEST, self._most)
        ):
            self.pop(next(iter(self._sizes)))
            self.has_overflowed = True

    def pop(self, key: K) -> V | None:
        self._bytes -= self._sizes.pop(key, 0)
        return self.values.pop(key, None)
