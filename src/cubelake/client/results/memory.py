"""Where an answer's matrices live: in memory, or past a share of it in a temporary file."""

import functools
import os
import tempfile

import numpy as np
from numpy.typing import DTypeLike, NDArray

from cubelake.client.resources.scratch import map_scratch_file, scratch_folder
from cubelake.errors import TooLarge
from cubelake.host import buffers
from cubelake.host.limits import memory_allowed

MEMORY_SHARE = 0.25
SURELY_ALLOWED = 4 << 20  # bytes, for which nobody need look the limit up


@functools.cache
def default_memory_limit() -> int:
    return int(memory_allowed() * MEMORY_SHARE)


def empty_matrix(rows: int, cells: int, dtype: DTypeLike = np.float64) -> NDArray:
    """A large one takes the memory of one that has just been dropped."""
    if (size := rows * cells * np.dtype(dtype).itemsize) < buffers.GRAIN:
        return np.empty((rows, cells), dtype)
    return np.frombuffer(buffers.take(size), dtype).reshape(rows, cells)


class Budget:
    """The bytes of one answer that may still be put in memory."""

    def __init__(self, limit: int | None) -> None:
        self._limit, self._used = limit, 0

    def matrix(self, rows: int, cells: int) -> NDArray[np.float64]:
        size = rows * cells * 8
        if not size or self._allows(self._used + size):
            self._used += size
            return empty_matrix(rows, cells)
        folder = scratch_folder()
        with tempfile.TemporaryFile(prefix="cubelake-", dir=folder) as file:
            try:
                _reserve(file.fileno(), size)
            except OSError as error:
                raise TooLarge(
                    f"no room for {size:,} bytes of values in {folder} "
                    f"({error.strerror}); point TMPDIR at a larger disk, or ask for less"
                ) from error
            return np.ndarray((rows, cells), np.float64, map_scratch_file(file.fileno(), size))

    def _allows(self, size: int) -> bool:
        if self._limit is not None:
            return size <= self._limit
        return size <= SURELY_ALLOWED or size <= default_memory_limit()


def _reserve(descriptor: int, size: int) -> None:
    # Writing to a hole of a mapped file on a full disk kills the process, so leave no holes.
    if hasattr(os, "posix_fallocate"):
        os.posix_fallocate(descriptor, 0, size)
    else:
        os.ftruncate(descriptor, size)
