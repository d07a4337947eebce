"""A short reply in parts, one of them parity, each over another connection.

A lost packet stalls its connection for a round trip. The reply is whole without that part.
"""

import struct
from collections.abc import Sequence

import numpy as np

from cubelake.model.arrays import Buffer

PARTS = 6  # The parity adds a fifth.
NAME_BYTES = 8  # of a connection, which its caller chooses
PART = struct.Struct("<BII")  # which part, and the bytes of the reply's head and of all of it


def spread(head: bytes, body: Sequence[Buffer]) -> list[tuple[bytes, memoryview]]:
    """The head and body of each part's message."""
    size = len(head) + sum(map(len, body))
    padded = b"".join([head, *body, bytes(-size % (PARTS - 1))])
    rows = np.frombuffer(padded, np.uint8).reshape(PARTS - 1, -1)
    parts = [*rows, np.bitwise_xor.reduce(rows)]
    return [(PART.pack(at, len(head), size), part.data) for at, part in enumerate(parts)]


class Gathering:
    def __init__(self) -> None:
        self._parts: dict[int, memoryview] = {}

    def add(self, head: memoryview, body: memoryview) -> tuple[memoryview, memoryview] | None:
        """The reply's head and body, once all parts but one are there."""
        (at, head_bytes, size), parts = PART.unpack(head), self._parts
        parts[at] = body
        if len(parts) < PARTS - 1:
            return None
        if PARTS - 1 in parts:
            [late] = set(range(PARTS)) - parts.keys()
            rows = np.frombuffer(b"".join(parts.values()), np.uint8).reshape(PARTS - 1, -1)
            parts[late] = np.bitwise_xor.reduce(rows).data
        whole = memoryview(b"".join(map(parts.__getitem__, range(PARTS - 1))))
        return whole[:head_bytes], whole[head_bytes:size]
