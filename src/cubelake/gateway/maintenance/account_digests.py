"""The digests in an account, by which other sites compare bytes with those of a closed site."""

import contextlib
import itertools
import struct
from collections.abc import Iterator

import numpy as np

from cubelake.catalog.state.stream import Stream
from cubelake.catalog.view import View
from cubelake.errors import Unavailable
from cubelake.gateway.reading.fetching.reader import DIGEST_BYTES, FieldReader
from cubelake.model.arrays import Ints, without
from cubelake.model.slices import Address

MOST_DIGESTS = 250_000  # They take about 5 MB in every other site's catalog.
FIELDS_A_READ = 5000
_ADDRESS = struct.Struct(">3q")  # Big-endian, so that rows sort by their addresses.
_ROW = np.dtype([("address", f"V{_ADDRESS.size}"), ("digest", f"V{DIGEST_BYTES}")])


async def read_digests(view: View, reader: FieldReader) -> bytes:
    """A site may close although some of its nodes are down, and then gives fewer digests."""
    addresses, found = itertools.islice(_addresses(view), MOST_DIGESTS), set[bytes]()
    while some := list(itertools.islice(addresses, FIELDS_A_READ)):
        with contextlib.suppress(Unavailable):
            digests = zip(some, await reader.digests(some), strict=True)
            found.update(_ADDRESS.pack(*address) + digest for address, digest in digests if digest)
    return b"".join(sorted(found))


def _addresses(view: View) -> Iterator[Address]:
    """First come the hidden fields of readable steps, without which no checksum can be used.

    The other fields follow from the latest back, since a job that moves repeats its last steps.
    """
    streams, given = view.streams_changed_since(-1)[::-1], set[Address]()
    for stream in (one for one in streams if one.hiding_codes):
        readable = stream.unhidden(None, _live_steps(stream))
        for alike in stream.alike(stream.schema.variables.tolist()):
            steps = stream.steps_of(alike[0], readable)
            for address in _of(stream, alike, without(steps, stream.unhidden(alike[0], steps))):
                given.add(address)
                yield address
    for stream in streams:
        every = _of(stream, stream.schema.variables.tolist(), _live_steps(stream))
        yield from (address for address in every if address not in given)


def _live_steps(stream: Stream) -> Ints:
    steps = np.arange(stream.first_kept, stream.last + 1)
    return steps[stream.are_live(steps)]


def _of(stream: Stream, variables: list[int], steps: Ints) -> Iterator[Address]:
    fields = itertools.product(steps[::-1].tolist(), variables)
    return filter(None, (stream.address(number, step) for step, number in fields))


class AbsentFields:
    """In place of a `FieldReader`. A field whose digest the account lacks seems lost."""

    def __init__(self, view: View) -> None:
        self._rows = np.frombuffer(view.account_digests, _ROW)
        self._addresses = self._rows["address"].copy()

    async def digests(
        self, addresses: list[Address], *, verify: bool = False
    ) -> list[bytes | None]:
        if verify or not len(self._rows):  # Nobody can vouch that the bytes are still sound.
            return [None] * len(addresses)
        asked = np.frombuffer(b"".join(_ADDRESS.pack(*one) for one in addresses), _ROW["address"])
        rows = self._rows.take(self._addresses.searchsorted(asked), mode="clip")
        found = zip(rows["digest"].tolist(), (rows["address"] == asked).tolist(), strict=True)
        return [digest if is_known else None for digest, is_known in found]
