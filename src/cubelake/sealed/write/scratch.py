"""The file in which a body's parts are made, in whatever order suits the making."""

import contextlib
import io
import os
from array import array
from bisect import bisect_left, bisect_right
from collections.abc import Callable, Sequence

import numpy as np
from xxhash import xxh3_64_intdigest

from cubelake.flow.disk_queue import read_in_turns, write_in_turns
from cubelake.host import buffers
from cubelake.host.buffers import PAGE, take_pages, to_next_page
from cubelake.kernel.sheets import new_workspace, read_ranges
from cubelake.model.arrays import Buffer, Ints, aranges
from cubelake.runtime import runtime
from cubelake.sealed.errors import BadScratch

LEAST_DIRECT = 1 << 18  # bytes that are worth a transfer past the page cache
BLOCK = 1 << 16  # the most bytes under one checksum


class Scratch:
    """Gives back what was appended, or raises BadScratch. The checksums stay in memory.

    If `uncached`, large transfers go past the page cache, where the file system allows it.
    """

    def __init__(self, fd: int, go_on: Callable[[], object], *, uncached: bool) -> None:
        self.fd, self.go_on, self._end = fd, go_on, 0
        self.workspace = new_workspace()
        self._starts, self._lengths, self._checksums = array("q"), array("q"), array("Q")
        self._direct: io.FileIO | None = None
        with contextlib.suppress(OSError, AttributeError):
            if uncached:
                self._direct = io.FileIO(
                    os.open(f"/proc/self/fd/{fd}", os.O_RDWR | os.O_DIRECT), "r+"
                )

    def __del__(self) -> None:
        if self._direct:
            self._direct.close()

    def append(self, data: Buffer, parts: Sequence[int] = ()) -> int:
        """Returns where it starts. `parts` are the lengths of those that will be read apart."""
        start, view, done = self._end, memoryview(data), 0
        if self._direct and len(view) >= LEAST_DIRECT and not to_next_page(view):
            start += -start % PAGE
            with contextlib.suppress(
                OSError
            ):  # The plain write then says what is wrong, if anything.
                done = write_in_turns(
                    self._direct.fileno(), view[: len(view) // PAGE * PAGE], start
                )
        while done < len(view):
            done += runtime().pwrite(self.fd, view[done:], start + done)
        self._end = start + done
        self._add_checksums(start, view, parts or [len(view)])
        return start

    def _add_checksums(self, start: int, data: memoryview, parts: Sequence[int]) -> None:
        stop = 0
        for length in parts:
            stop += length
            for at in range(stop - length, stop, BLOCK):
                block = data[at : min(at + BLOCK, stop)]
                self._starts.append(start + at)
                self._lengths.append(len(block))
                self._checksums.append(xxh3_64_intdigest(block))

    def tell(self) -> int:
        return self._end

    def rewind(self, end: int) -> None:
        """What was appended since `tell` gave this is written over."""
        self._end, kept = end, bisect_left(self._starts, end)
        del self._starts[kept:], self._lengths[kept:], self._checksums[kept:]

    def read(self, offsets: Ints, lengths: Ints) -> memoryview:
        """End to end."""
        firsts = np.flatnonzero(offsets != np.append(-1, offsets + lengths)[:-1])
        joined = np.column_stack([offsets[firsts], np.add.reduceat(lengths, firsts)]).tolist()
        wanted = [(start, size, self._blocks_with(start, size)) for start, size in joined if size]
        whole = [self._span_of(blocks) for _, _, blocks in wanted]
        data, at, parts = self._read(np.array(whole, np.int64).reshape(-1, 2)), 0, []
        for start, size, blocks in wanted:
            parts.append(data[at + start - self._starts[blocks.start] :][:size])
            for block in blocks:
                own = data[at : (at := at + self._lengths[block])]
                if xxh3_64_intdigest(own) != self._checksums[block]:
                    raise BadScratch
        if len(data) == lengths.sum():
            return data
        return parts[0] if len(parts) == 1 else buffers.joined(parts)

    def _blocks_with(self, start: int, size: int) -> range:
        return range(bisect_right(self._starts, start) - 1, bisect_left(self._starts, start + size))

    def _span_of(self, blocks: range) -> tuple[int, int]:
        start, last = self._starts[blocks.start], blocks[-1]
        return start, self._starts[last] + self._lengths[last] - start

    def _read(self, ranges: Ints) -> memoryview:
        if self._direct and ranges[:, 1].sum() >= LEAST_DIRECT * len(ranges):
            with contextlib.suppress(OSError):
                return _read_directly(self._direct.fileno(), ranges)
        return read_ranges(self.fd, ranges)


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
    """A body whose parts lie at `offsets` of the scratch file."""

    def __init__(self, scratch: Scratch, starts: Ints, offsets: Ints, lengths: Ints) -> None:
        order = np.flatnonzero(lengths)
        order = order[starts[order].argsort()]
        shifts = (offsets - starts)[order]
        firsts = np.flatnonzero(np.diff(shifts, prepend=shifts[:1] - 1))
        self._scratch, self._shifts = scratch, shifts[firsts]
        self._edges = np.append(starts[order][firsts], lengths.sum())

    def read(self, ranges: Ints) -> memoryview:
        """Rows of start and length, end to end."""
        start, length = ranges.T
        stop = start + length
        first = self._edges.searchsorted(start, "right") - 1
        counts = (self._edges.searchsorted(stop) - first) * (stop > start)
        part = aranges(first, counts)
        low = np.maximum(self._edges[part], start.repeat(counts))
        high = np.minimum(self._edges[part + 1], stop.repeat(counts))
        return self._scratch.read(low + self._shifts[part], high - low)
