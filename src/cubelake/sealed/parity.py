"""Reed-Solomon parity by ISA-L. Shards are plain bytes, and any range of them is coded alone."""

from collections.abc import Mapping, Sequence
from dataclasses import dataclass
from functools import cache
from typing import Any

import numpy as np

from cubelake.model.arrays import Buffer, Ints, aranges

GRAIN = 64  # of a shard's length
_AT_ONCE = 32 << 10  # bytes of each shard. The library copies them, so they should fit the cache.
_LABEL = 80  # bytes that the library puts before each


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
        out = [bytearray(len(views[0])) for _ in range(self.spare)]
        for start in range(0, len(views[0]), _AT_ONCE):
            joined = b"".join([view[start : start + _AT_ONCE] for view in views])
            for own, coded in zip(out, _driver(self).encode(joined)[self.data :], strict=True):
                own[start : start + _AT_ONCE] = memoryview(coded)[_LABEL:]
        return list(out)

    def rebuild(self, shards: Mapping[int, Buffer], index: int) -> Buffer:
        """Shard `index`, from the same ranges of any `data` others."""
        if index in shards:
            return shards[index]
        numbers = sorted(shards)[: self.data]
        views = _equal_views([shards[number] for number in numbers], self.data)
        if self.data == 1:
            return views[0]
        out = bytearray(len(views[0]))
        for start in range(0, len(out), _AT_ONCE):
            length = min(_AT_ONCE, len(out) - start)
            size = max(GRAIN, 1 << (length - 1).bit_length())
            labels, padding = _labels(self, size), bytes(size - length)
            labelled = [
                b"".join([labels[number], view[start : start + length], padding])
                for number, view in zip(numbers, views, strict=True)
            ]
            (rebuilt,) = _driver(self).reconstruct(labelled, [index])
            out[start : start + length] = memoryview(rebuilt)[_LABEL : _LABEL + length]
        return out


def _equal_views(shards: Sequence[Buffer], count: int) -> list[memoryview]:
    views = [memoryview(shard) for shard in shards]
    if len(views) != count or len({view.nbytes for view in views}) != 1:
        raise ValueError(f"the code needs {count} ranges of one length")
    return views


@cache
def _driver(code: Code) -> Any:
    from pyeclib.ec_iface import ECDriver

    return ECDriver(k=code.data, m=code.spare, ec_type="isa_l_rs_cauchy")


@cache
def _labels(code: Code, size: int) -> list[bytes]:
    """They depend only on the shards' size, so none is stored."""
    return [shard[:_LABEL] for shard in _driver(code).encode(bytes(code.data * size))]


def split(ranges: Ints, shard_length: int) -> Ints:
    """Rows of start and length in a body, as rows of shard, start in the shard and length."""
    start, length = np.asarray(ranges, np.int64).reshape(-1, 2).T
    first = start // shard_length
    counts = np.where(length > 0, (start + length - 1) // shard_length - first + 1, 0)
    shard = aranges(first, counts)
    edges = np.stack([start, start + length]).repeat(counts, axis=1) - shard * shard_length
    low, high = edges.clip(0, shard_length)
    return np.column_stack([shard, low, high - low])
