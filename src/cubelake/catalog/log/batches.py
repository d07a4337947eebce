"""A gateway's proposals go into the log in numbered batches, each at most once. No I/O.

An entry is labelled with the batches that it holds. A gateway places a batch only if it has seen
every entry since the batch was made, and none held it or a later one of the same origin. So any
number of gateways may try to place one batch.
"""

import struct
from collections.abc import Sequence
from dataclasses import dataclass

from cubelake.catalog.entries import encode_entry, label_of
from cubelake.catalog.records import Record
from cubelake.catalog.state.indexed import State
from cubelake.runtime import runtime

LABEL = struct.Struct("<QQH")  # a batch's origin, its number, and how many records it has
SHARED_ENTRY_BYTES = 256 << 10  # A larger batch is placed by its origin, in an entry of its own.


@dataclass
class Batch:
    origin: int  # random, for each start of a gateway
    number: int
    entry: bytes  # that holds it alone
    state: State | None = None  # in which it would show. None while it cannot be in the log.

    @classmethod
    def of(cls, entry: bytes, state: State) -> "Batch":
        origin, number, _ = LABEL.unpack(label_of(entry))
        return cls(origin, number, entry, state)


def unowned_entry(records: Sequence[Record]) -> bytes:
    """For records that nobody waits for. The label counts them, so that batches can follow."""
    return encode_entry(records, LABEL.pack(0, 0, len(records)))


class Batches:
    """Makes this gateway's, and remembers each origin's last one that was applied here."""

    def __init__(self) -> None:
        self._origin, self._made = runtime().random.getrandbits(63), 0
        self._last: dict[int, tuple[int, list[int]]] = {}

    def make(self, records: Sequence[Record]) -> Batch:
        self._made += 1
        label = LABEL.pack(self._origin, self._made, len(records))
        return Batch(self._origin, self._made, encode_entry(records, label))

    def note_applied(self, entry: bytes, outcomes: list[int]) -> None:
        for origin, number, count in LABEL.iter_unpack(label_of(entry)):
            if number >= self._last_number(origin):
                self._last[origin] = number, outcomes[:count]
            outcomes = outcomes[count:]

    def is_settled(self, batch: Batch) -> bool:
        return self._last_number(batch.origin) >= batch.number

    def outcomes(self, batch: Batch) -> list[int]:
        """Of each record of this gateway's latest batch, once that is settled."""
        number, outcomes = self._last[batch.origin]
        assert number == batch.number
        return outcomes

    def _last_number(self, origin: int) -> int:
        return self._last[origin][0] if origin in self._last else 0
