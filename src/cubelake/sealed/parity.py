"""Reed-Solomon parity by ISA-L. Shards are plain bytes, and any range of them is coded alone."""

import ctypes
import ctypes.util
import importlib.metadata
from collections.abc import Mapping, Sequence
from dataclasses import dataclass
from functools import cache, lru_cache

import numpy as np

from cubelake.host import buffers
from cubelake.model.arrays import Buffer, Ints, aranges

GRAIN = 64  # of a shard's length
TABLE_BYTES = 32  # that ISA-L works out for each factor


@dataclass(frozen=True, slots=True)
class Code:
    """Any `data` of its `data + spare` shards give the others."""

    data: int
    spare: int

    def shard_length(self, body_length: int) -> int:
        return max(1, -(-body_length // (self.data * GRAIN))) * GRAIN

    def parity(self, shards: Sequence[Buffer]) -> list[Buffer]:
        """From the same range of each data shard."""
        views = _equal_views(shards, self.data)
        if self.data == 1 or not self.spare:
            return [views[0]] * self.spare
        return _combine(_generator(self)[self.data * self.data :], views)

    def rebuild(self, shards: Mapping[int, Buffer], index: int) -> Buffer:
        """Shard `index`, from the same ranges of any `data` others."""
        if index in shards:
            return shards[index]
        numbers = tuple(sorted(shards)[: self.data])
        views = _equal_views([shards[number] for number in numbers], self.data)
        return views[0] if self.data == 1 else _combine(_factors(self, numbers, index), views)[0]


def _equal_views(shards: Sequence[Buffer], count: int) -> list[memoryview]:
    views = [memoryview(shard) for shard in shards]
    if len(views) != count or len({view.nbytes for view in views}) != 1:
        raise ValueError(f"the code needs {count} ranges of one length")
    return views


@cache
def _isal() -> ctypes.CDLL:
    """The one in pyeclib's wheel. pyeclib's own calls copy each byte twice, and hold the GIL."""
    files = importlib.metadata.files("pyeclib") or []
    bundled = [str(file.locate()) for file in files if file.name.startswith("libisal")]
    return ctypes.CDLL(bundled[0] if bundled else ctypes.util.find_library("isal") or "libisal.so")


@cache
def _generator(code: Code) -> bytes:
    """For each shard, a row of the factors by which the data shards make it."""
    matrix = ctypes.create_string_buffer((code.data + code.spare) * code.data)
    _isal().gf_gen_cauchy1_matrix(matrix, code.data + code.spare, code.data)
    return matrix.raw


@lru_cache(maxsize=4096)
def _factors(code: Code, numbers: tuple[int, ...], index: int) -> bytes:
    """By which those shards make shard `index`."""
    rows = np.frombuffer(_generator(code), np.uint8).reshape(-1, code.data)
    known, inverse = rows[list(numbers)], np.empty((code.data, code.data), np.uint8)
    _isal().gf_invert_matrix(known.ctypes, inverse.ctypes, code.data)
    return bytes(_combine(rows[index].tobytes(), [row.data for row in inverse])[0])


def _combine(factors: bytes, shards: Sequence[memoryview]) -> list[Buffer]:
    """For each row of factors, the sum of the shards times those."""
    sources = [np.frombuffer(shard, np.uint8) for shard in shards]
    sums = [np.asarray(buffers.take(len(sources[0]))) for _ in range(len(factors) // len(sources))]
    tables = ctypes.create_string_buffer(TABLE_BYTES * len(factors))
    _isal().ec_init_tables(len(sources), len(sums), factors, tables)
    ins, outs = (np.array([one.ctypes.data for one in own], np.uintp) for own in (sources, sums))
    _isal().ec_encode_data(len(sums[0]), len(sources), len(sums), tables, ins.ctypes, outs.ctypes)
    return [one.data for one in sums]


def split(ranges: Ints, shard_length: int) -> Ints:
    """Rows of start and length in a body, as rows of shard, start in the shard and length."""
    start, length = np.asarray(ranges, np.int64).reshape(-1, 2).T
    first = start // shard_length
    counts = np.where(length > 0, (start + length - 1) // shard_length - first + 1, 0)
    shard = aranges(first, counts)
    edges = np.stack([start, start + length]).repeat(counts, axis=1) - shard * shard_length
    low, high = edges.clip(0, shard_length)
    return np.column_stack([shard, low, high - low])
