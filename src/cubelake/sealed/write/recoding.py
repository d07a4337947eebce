"""A body that was sealed before, collected so that it can be cut into shards of another code."""

from collections.abc import Callable

import numpy as np

from cubelake.model.arrays import Buffer
from cubelake.sealed.head import Head, lay_out
from cubelake.sealed.write.building import UNCACHED_FROM, Built
from cubelake.sealed.write.scratch import Scattered, Scratch


class Recoding:
    def __init__(
        self, head: bytes, scratch_fd: int, memory: memoryview, go_on: Callable[[], object]
    ) -> None:
        self._head, self._body = head, lay_out(Head.decode(head))
        self._length = int(self._body.note_starts[-1])
        self._scratch = Scratch(scratch_fd, memory, go_on, uncached=self._length >= UNCACHED_FROM)
        self._parts: list[tuple[int, int, int]] = []  # start, place in the scratch space, length

    def put(self, start: int, data: Buffer) -> None:
        """In any order. What lies past the body's end is padding."""
        if own := memoryview(data)[: max(0, self._length - start)]:
            self._parts.append((start, self._scratch.append(own), len(own)))

    def built(self) -> Built:
        scattered = Scattered(self._scratch, *np.array(self._parts).T)
        return Built(self._head, self._length, self._body, scattered)
