"""Where a body's parts are made, in whatever order suits the making: memory, and then a file."""

import contextlib
import io
import os
from bisect import bisect_left, bisect_right
from collections.abc import Callable, Iterator
from operator import attrgetter
from typing import NamedTuple

import numpy as np

from cubelake.host import buffers
from cubelake.host.buffers import PAGE, take_pages, to_next_page
from cubelake.kernel.layers import block_checksums
from cubelake.kernel.sheets import SLACK, address_of, new_workspace, read_ranges
from cubelake.model.arrays import Buffer, Ints, aranges
from cubelake.runtime import runtime
from cubelake.scheduling.disk_queue import read_in_turns, write_in_turns
from cubelake.sealed.errors import BadScratch

LEAST_DIRECT = 1 << 18  # bytes that are worth a transfer past the page cache
BLOCK, CHECKSUM_BYTES = 4096, 4
NO_MEMORY = memoryview(bytearray())
_START = attrgetter("start")


class _Part(NamedTuple):
    """What was appended at once, or some whole blocks of that."""

    start: int
    length: int
    checksums: bytes
    place: int | None  # in memory. Otherwise it lies at `start` of the file.

    def around(self, start: int, stop: int) -> "_Part":
        """Its blocks that have any of these bytes."""
        first, end = max(0, start - self.start) // BLOCK, -(-(stop - self.start) // BLOCK)
        return _Part(
            self.start + first * BLOCK,
            min(self.length, end * BLOCK) - first * BLOCK,
            self.checksums[first * CHECKSUM_BYTES : end * CHECKSUM_BYTES],
            None if self.place is None else self.place + first * BLOCK,
        )


def open_directly(fd: int) -> io.FileIO | None:
    """The same file, for transfers past the page cache, where the file system allows those."""
    with contextlib.suppress(OSError, AttributeError):
        return io.FileIO(os.open(f"/proc/self/fd/{fd}", os.O_RDWR | os.O_DIRECT), "r+")
    return None


class Scratch:
    """Gives back what was appended, or raises BadScratch. The file takes what `memory` cannot.

    If `uncached`, large transfers go past the page cache.
    """

    def __init__(
        self,
        fd: int,
        memory: memoryview,
        go_on: Callable[[], object],
        *,
        uncached: bool,
        spare: memoryview = NO_MEMORY,
    ) -> None:
        self._direct = open_directly(fd) if uncached else None
        self.fd, self.go_on, self._end = fd, go_on, 0
        self.workspace, self.spare = new_workspace(), spare  # for the making of one part
        self._memory, self._used = memory[:-SLACK], 0  # The kernel may read a little too far.
        self._parts: list[_Part] = []

    def __del__(self) -> None:
        if self._direct:
            self._direct.close()

    def take(self, size: int) -> memoryview:
        """Room to make the next part in, from which `append` needs no copy."""
        room = self._memory[self._used : self._used + size]
        return room if len(room) == size else take_pages(size)

    def append(self, data: Buffer, *, in_file: bool = False) -> int:
        """Returns where it starts."""
        if not (view := memoryview(data)):
            return self._end
        part = _Part(self._end, len(view), block_checksums(view, BLOCK), self._used)
        room = self._memory[self._used : self._used + len(view)]
        if in_file or len(room) < len(view):
            part = part._replace(start=self._write(view), place=None)
        else:
            if address_of(room) != address_of(view):
                room[:] = view
            self._used += len(view)
        self._parts.append(part)
        self._end = part.start + part.length
        return part.start

    def _write(self, view: memoryview) -> int:
        start, done = self._end, 0
        if self._direct and len(view) >= LEAST_DIRECT and not to_next_page(view):
            start += -start % PAGE
            pages = view[: len(view) // PAGE * PAGE]
            with contextlib.suppress(OSError):  # The plain write then says what is wrong.
                done = write_in_turns(self._direct.fileno(), pages, start)
        while done < len(view):
            done += runtime().pwrite(self.fd, view[done:], start + done)
        return start

    def tell(self) -> tuple[int, int]:
        return self._end, self._used

    def rewind(self, told: tuple[int, int]) -> None:
        """What was appended since `tell` gave this is written over."""
        self._end, self._used = told
        del self._parts[bisect_left(self._parts, self._end, key=_START) :]

    def read(self, offsets: Ints, lengths: Ints) -> memoryview:
        """End to end."""
        return buffers.joined(self.read_apart(offsets, lengths))

    def read_apart(self, offsets: Ints, lengths: Ints) -> list[memoryview]:
        wanted = [
            (part, start - part.start, start + size - part.start)
            for start, size in _joined(offsets, lengths).tolist()
            for part in self._parts_with(start, start + size)
        ]
        from_file, found = NO_MEMORY, []
        if ranges := [(part.start, part.length) for part, _, _ in wanted if part.place is None]:
            from_file = self._read(_joined(*np.array(ranges).T))
        for part, start, stop in wanted:
            if part.place is None:
                data, from_file = from_file[: part.length], from_file[part.length :]
            else:
                data = self._memory[part.place : part.place + part.length]
            if block_checksums(data, BLOCK) != part.checksums:
                raise BadScratch
            found.append(data[max(0, start) : stop])
        return found

    def _parts_with(self, start: int, stop: int) -> Iterator[_Part]:
        at = bisect_right(self._parts, start, key=_START) - 1
        while start < stop:
            yield (part := self._parts[at].around(start, stop))
            start, at = part.start + part.length, at + 1

    def _read(self, ranges: Ints) -> memoryview:
        if self._direct and ranges[:, 1].sum() >= LEAST_DIRECT * len(ranges):
            with contextlib.suppress(OSError):
                return _read_directly(self._direct.fileno(), ranges)
        return read_ranges(self.fd, ranges)


def _joined(offsets: Ints, lengths: Ints) -> Ints:
    """Rows of offset and length, in which ranges that adjoin are one."""
    firsts = np.flatnonzero(offsets != np.append(-1, offsets + lengths)[:-1])
    return np.column_stack([offsets[firsts], np.add.reduceat(lengths, firsts)])


def _read_directly(fd: int, ranges: Ints) -> memoryview:
    if len(ranges) == 1:
        return read_pages(fd, *ranges[0].tolist())
    _, lengths = ranges.T
    out, done = buffers.take(int(lengths.sum())), 0
    room = take_pages(int(lengths.max(initial=0)) + 2 * PAGE)
    for offset, length in ranges.tolist():
        out[done : done + length], done = read_pages(fd, offset, length, room), done + length
    return out


def read_pages(fd: int, offset: int, length: int, room: memoryview | None = None) -> memoryview:
    """Any range of a file that is open for direct reads. Raises OSError."""
    skipped = offset % PAGE
    stop = skipped + length
    size = stop + -stop % PAGE
    pages = room[:size] if room else take_pages(size)
    if read_in_turns(fd, pages, offset - skipped) < stop:
        raise OSError("the read fell short")
    return pages[skipped:stop]


class Scattered:
    """A body whose parts lie at `offsets` of the scratch space."""

    def __init__(self, scratch: Scratch, starts: Ints, offsets: Ints, lengths: Ints) -> None:
        order = np.flatnonzero(lengths)
        order = order[starts[order].argsort()]
        shifts = (offsets - starts)[order]
        firsts = np.flatnonzero(np.diff(shifts, prepend=shifts[:1] - 1))
        self._scratch, self._shifts = scratch, shifts[firsts]
        self._edges = np.append(starts[order][firsts], lengths.sum())

    def read(self, ranges: Ints) -> memoryview:
        """Rows of start and length, end to end."""
        return buffers.joined(self.read_apart(ranges))

    def read_apart(self, ranges: Ints) -> list[memoryview]:
        start, length = ranges.T
        stop = start + length
        first = self._edges.searchsorted(start, "right") - 1
        counts = (self._edges.searchsorted(stop) - first) * (stop > start)
        part = aranges(first, counts)
        low = np.maximum(self._edges[part], start.repeat(counts))
        high = np.minimum(self._edges[part + 1], stop.repeat(counts))
        return self._scratch.read_apart(low + self._shifts[part], high - low)
