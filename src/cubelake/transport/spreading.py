"""A reply in parts, each over another connection.

A lost packet stalls its connection for a round trip. So a short reply has a part of parity, and is
whole without the stalled one. A long one would not fit one TCP window, and goes in plain sections.
"""

import struct
from collections import deque
from collections.abc import Sequence

import numpy as np

from cubelake.model.arrays import Buffer

PARTS = 6  # The parity adds a fifth.
NAME_BYTES = 8  # of a connection, which its caller chooses
PART = struct.Struct("<BII")  # which part, and the bytes of the reply's head and of all of it
SECTION = struct.Struct("<BB")  # which section, and of how many. The first has the reply's head.
SECTION_BYTES = 3 << 19  # at most, while there are further connections


def spread(head: bytes, body: Sequence[Buffer]) -> list[tuple[bytes, memoryview]]:
    """The head and body of each part's message."""
    size = len(head) + sum(map(len, body))
    padded = b"".join([head, *body, bytes(-size % (PARTS - 1))])
    rows = np.frombuffer(padded, np.uint8).reshape(PARTS - 1, -1)
    parts = [*rows, np.bitwise_xor.reduce(rows)]
    return [(PART.pack(at, len(head), size), part.data) for at, part in enumerate(parts)]


def in_sections(head: bytes, body: Sequence[Buffer], most: int) -> list[tuple[bytes, list[Buffer]]]:
    """The head and body of each one's message. Nothing is copied."""
    size, rest = sum(map(len, body)), deque([memoryview(part) for part in body])
    count, sections = min(most, 1 + size // SECTION_BYTES), []
    for at in range(count):
        room, own = -(-size // count), list[Buffer]()
        while room and rest:
            if len(part := rest.popleft()) > room:
                rest.appendleft(part[room:])
            own.append(part[:room])
            room -= len(own[-1])
        sections.append((SECTION.pack(at, count) + (b"" if at else head), own))
    return sections


class Sections:
    def __init__(self) -> None:
        self._arrived: dict[int, tuple[memoryview, memoryview]] = {}

    def add(self, head: memoryview, body: memoryview) -> tuple[memoryview, list[Buffer]] | None:
        """The reply's head and its buffers, once all are there."""
        (at, count), arrived = SECTION.unpack_from(head), self._arrived
        arrived[at] = head[SECTION.size :], body
        if len(arrived) < count:
            return None
        return arrived[0][0], [arrived[at][1] for at in range(count)]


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
