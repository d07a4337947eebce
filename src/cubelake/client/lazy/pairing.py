"""Brings together the latitudes and the longitudes of one call of `sel`.

xarray gives each index only its own labels, and a place needs both. One index over both
coordinates would get them, but xarray then refuses to replace either coordinate, and to align
it with other Datasets. So each index returns a `Half`, which is worked out only when xarray has
asked all its indexes and merges their answers.
"""

import sys
import threading
import weakref
from collections.abc import Callable
from typing import Any

from xarray.core.indexing import IndexSelResult

from cubelake.model.caching import cached_property

_latest = threading.local()


class Half(IndexSelResult):
    """What one index was asked. It must be made in that index's `sel`."""

    def __init__(self, index: Any, label: Any, select: Callable[["Half"], dict]) -> None:
        super().__init__({})
        del self.dim_indexers
        self.index, self.label, self._select = index, label, select
        # A traceback can keep the half of a failed call alive, and with it that call's frame.
        self._call = id(sys._getframe(2))
        earlier = _latest.half() if hasattr(_latest, "half") else None
        self._other: Callable[[], Half | None] = lambda: None
        if earlier and earlier._call == self._call:
            self._other, earlier._other = weakref.ref(earlier), weakref.ref(self)
        _latest.half = weakref.ref(self)

    @property
    def other(self) -> "Half | None":
        """The other coordinate's half, if the call has one."""
        return self._other()

    @cached_property
    def dim_indexers(self) -> dict:  # type: ignore[override]
        return self._select(self)
