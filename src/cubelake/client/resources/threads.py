"""The threads that share work which releases the GIL: decoding tiles and copying rows."""

import functools
import os
from concurrent.futures import ThreadPoolExecutor

import numpy as np
from numpy.typing import NDArray

THREADS = min(4, os.cpu_count() or 1)
COPY_BYTES = 4 << 20  # a thread's share of a copy


@functools.cache
def pool() -> ThreadPoolExecutor:
    return ThreadPoolExecutor(THREADS, "cubelake")


if hasattr(os, "register_at_fork"):  # Windows has no fork
    os.register_at_fork(after_in_child=pool.cache_clear)


def concatenate(slabs: list[NDArray]) -> NDArray:
    """As NumPy's, with the page faults of a large result spread over the threads."""
    if sum(slab.nbytes for slab in slabs) < 2 * COPY_BYTES:
        return np.concatenate(slabs)
    joined = np.empty((sum(map(len, slabs)), slabs[0].shape[1]), slabs[0].dtype)
    step = max(1, COPY_BYTES // joined[0].nbytes)
    places = np.split(joined, np.cumsum([len(slab) for slab in slabs[:-1]], dtype=int))
    copies = [
        pool().submit(np.copyto, place[at : at + step], slab[at : at + step])
        for place, slab in zip(places, slabs, strict=True)
        for at in range(0, len(slab), step)
    ]
    for copy in copies:
        copy.result()
    return joined


def take_columns(values: NDArray, columns: NDArray) -> NDArray:
    """As `take` along the last axis, likewise. A column that is out of range gives the last."""
    row_bytes = len(columns) * values.itemsize
    if values.ndim != 2 or len(values) * row_bytes < 2 * COPY_BYTES:
        return values.take(columns, axis=-1, mode="clip")
    taken, step = np.empty((len(values), len(columns)), values.dtype), 1 + COPY_BYTES // row_bytes
    parts = [slice(at, at + step) for at in range(0, len(values), step)]
    list(pool().map(lambda rows: values[rows].take(columns, 1, taken[rows], "clip"), parts))
    return taken
