"""Packs short byte strings that differ in few places, such as the headers of one series.

The longest string is stored once. Of the others, only the places at which any differs are stored,
a place at a time, and as the change from the string before.
"""

from collections.abc import Sequence
from struct import Struct

import numpy as np

from cubelake.model.arrays import Buffer, Ints
from cubelake.sealed.head import zstd

LONGEST = 2048  # bytes of a message or a frame that is worth trying
_SHAPE = Struct("<HH")  # the count of the strings, and the length of the longest


def pack(strings: Sequence[Buffer]) -> bytes:
    lengths = np.array([len(one) for one in strings], "<u2")
    model = np.frombuffer(max(strings, key=len), np.uint8)
    table = model[None].repeat(len(strings), axis=0)
    table[np.arange(len(model)) < lengths[:, None]] = np.frombuffer(b"".join(strings), np.uint8)
    varies = (table != model).any(axis=0)
    changes = np.diff(table[:, varies].T, prepend=np.uint8(0))
    parts = (one.tobytes() for one in (lengths, model, varies, changes))
    return zstd.compress(b"".join([_SHAPE.pack(*table.shape), *parts]))


def unpack(packed: Buffer, which: Ints | slice = slice(None)) -> list[memoryview]:
    plain = zstd.decompress(packed)
    count, width = _SHAPE.unpack_from(plain)
    lengths, model, varies, changes = np.split(
        np.frombuffer(plain, np.uint8, offset=_SHAPE.size), 2 * count + width * np.arange(3)
    )
    lengths = lengths.view("<u2")[which]
    table = model[None].repeat(len(lengths), axis=0)
    table[:, varies > 0] = changes.reshape(-1, count).cumsum(axis=1, dtype=np.uint8).T[which]
    rows = table.ravel().data
    return [rows[at * width :][:length] for at, length in enumerate(lengths.tolist())]
