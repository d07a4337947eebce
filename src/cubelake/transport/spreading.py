"""A reply in parts, each over another connection.

A lost packet stalls its connection for a round trip. So a short reply has a part of parity, and is
whole without the stalled one. A long one would not fit one TCP window, and goes in plain sections.
"""

import struct
from collections import deque
from collections.abc import Sequence

import numpy as np

from cubelake.model.arrays import Buffer

# Six parts of a point fit TCP's first window. Three are as seldom late, for half the messages.
PARTS, FEWEST_PARTS = 6, 3
NAME_BYTES = 8  # of a connection, which its caller chooses
PART = struct.Struct("<BBII")  # which part, of how many, and the bytes of the head and of the whole
SECTION = struct.Struct("<BB")  # which section, and of how many. The first has the reply's head.
SECTION_BYTES = 3 << 19  # at most, while there are further connections


def spread(head: bytes, body: Sequence[Buffer], count: int) -> list[tuple[bytes, memoryview]]:
    """The head and body of each part's message."""
    size = len(head) + sum(map(len, body))
    padded = b"".join([head, *body, bytes(-size % (count - 1))])
    rows = np.frombuffer(padded, np.uint8).reshape(count - 1, -1)
    parts = [*rows, np.bitwise_xor.reduce(rows)]
    return [(PART.pack(at, count, len(head), size), part.data) for at, part in enumerate(parts)]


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
        (at, count, head_bytes, size), parts = PART.unpack(head), self._parts
        parts[at] = body
        if len(parts) < count - 1:
            return None
        if count - 1 in parts:
            [late] = set(range(count)) - parts.keys()
            rows = np.frombuffer(b"".join(parts.values()), np.uint8).reshape(count - 1, -1)
            parts[late] = np.bitwise_xor.reduce(rows).data
        whole = memoryview(b"".join(map(parts.__getitem__, range(count - 1))))
        return whole[:head_bytes], whole[head_bytes:size]
