"""Turns the frames of an extraction into a Result. Nothing here knows HTTP."""

from collections import deque
from concurrent.futures import Future

import numpy as np
from numpy.typing import NDArray

from cubelake import kernel
from cubelake.client.progress import Progress
from cubelake.client.read.frames import ByteSource, FrameReader
from cubelake.client.resources.threads import pool
from cubelake.client.result import Result
from cubelake.client.results.ledger import Ledger
from cubelake.client.results.memory import Budget
from cubelake.client.results.reduced import ReducedAssembly
from cubelake.client.results.regions import SentQuery
from cubelake.client.results.series import places_in
from cubelake.errors import TooLarge
from cubelake.model.arrays import Ints
from cubelake.protocol.answer import Basis, End, Partials, SiteResult, Values

HAND_OVER_FROM = 1 << 18  # a smaller tile decodes faster than another thread wakes
IN_FLIGHT = 32 << 20  # bytes of tiles that may wait for a thread


class _TileDecoder:
    """Reads tiles into a few reused buffers, and decodes them while the next ones arrive."""

    def __init__(self, reader: FrameReader) -> None:
        self._reader = reader
        self._running: deque[tuple[Future[None], memoryview]] = deque()
        self._bytes_running = 0

    def decode_next(
        self, length: int, matrix: NDArray[np.float64], spans: Ints, band: tuple[int, int] | None
    ) -> None:
        if length < HAND_OVER_FROM:
            kernel.decode_tile(self._reader.read(length), matrix, spans, band)
            return
        buffer = self._buffer(length)
        tile = self._reader.fill(buffer[:length])
        self._running.append((pool().submit(kernel.decode_tile, tile, matrix, spans, band), buffer))
        self._bytes_running += len(buffer)

    def finish(self) -> None:
        while self._running:
            self._running.popleft()[0].result()

    def _buffer(self, length: int) -> memoryview:
        while self._running and (self._running[0][0].done() or self._bytes_running > IN_FLIGHT):
            decoding, buffer = self._running.popleft()
            decoding.result()
            self._bytes_running -= len(buffer)
            if len(buffer) >= length:
                return buffer
        return np.empty(length + length // 4, np.uint8).data


def assemble(
    source: ByteSource,
    *,
    progress: Progress | None = None,
    memory_limit: int | None = None,
    most_values: int | None = None,
    asked: SentQuery | None = None,
) -> Result:
    """Read one answer. Raises Unavailable if it is cut short or lacks a row that it announced."""
    budget = Budget(memory_limit)
    sizes: dict[str, int] = {}
    reader, ledger = FrameReader(source), Ledger(_width, budget.matrix)
    decoder = _TileDecoder(reader)
    reducing = None
    for frame, length in reader:
        if isinstance(frame, Values):
            decoder.decode_next(length, *ledger.receive(frame), frame.columns)
            if progress:
                progress(*ledger.progress(frame))
        elif isinstance(frame, SiteResult):
            if most_values is not None:
                sizes[frame.site] = _values_in(frame)
                _check_size(sum(sizes.values()), most_values)
            ledger.announce(frame)
        elif isinstance(frame, Basis):
            reducing = ReducedAssembly(frame, ledger.cells(), Budget(memory_limit), most_values)
            _check_size(reducing.size, most_values)
            reducing.check_inputs()
        elif isinstance(frame, Partials) and reducing:
            reducing.add(frame, reader.read(length))
            if progress:
                progress(*reducing.progress)
        elif isinstance(frame, End):
            ledger.close(frame, expect_rows=reducing is None)
    decoder.finish()
    series = reducing.series(asked or SentQuery()) if reducing else None
    result = Result(ledger, reader.bytes_read, memory_limit, series)
    result.basis = reducing.basis if reducing else None
    return result


def _check_size(values: int, most: int | None) -> None:
    if most is not None and values > most:
        raise TooLarge(f"the answer has more than {most:,} values: ask in parts, or with `reduce`")


def _width(site_result: SiteResult, grid: str) -> int:
    """The rows of a reduction never arrive."""
    cells = None if site_result.reach else site_result.cells.get(grid)
    return cells.count if cells else 0


def _values_in(site_result: SiteResult) -> int:
    """How many values it brings, once points are repeated as asked. 0 for a reduction."""
    cells = {} if site_result.reach else site_result.cells
    return sum(site_result.rows[grid] * places_in(own) for grid, own in cells.items())
