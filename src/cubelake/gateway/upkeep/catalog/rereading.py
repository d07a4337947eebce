"""After an upgrade, reads every stored field's header again, and corrects the catalog by it.

No stored byte changes. Each correction is one entry of the log, which also says how far the work
has got, so any gateway can carry it on after a crash.
"""

from collections.abc import Iterator
from dataclasses import dataclass, field
from typing import NamedTuple

import numpy as np

from cubelake import grib
from cubelake.catalog.log.replica import Replica
from cubelake.catalog.records import Define, Relabel, Relabelling
from cubelake.catalog.rules.revising import Fields, fields_of
from cubelake.catalog.state.stream import Stream
from cubelake.errors import BadGrib
from cubelake.gateway.reading.fetching.reader import FieldReader
from cubelake.grib.naming.revision import revised
from cubelake.membership.gateways import Gateways
from cubelake.model.field import GridSpec, Variable
from cubelake.model.slices import Address, rows_of, slices_at
from cubelake.node.calls import Read
from cubelake.query.completeness.gaps import LOST
from cubelake.scheduling.threads import Threads

FIELDS_A_READ = 512
FIELDS_AN_ENTRY = 20_000  # and then the rest of that variable's
CHANGES_AN_ENTRY = 64
HEADER_COST = 1e-4  # seconds


class StoredField(NamedTuple):
    variable: int
    sequence: int
    address: Address


class FieldLabel(NamedTuple):
    variable: Variable
    grid: GridSpec


@dataclass
class Corrections:
    """By stored variable, each step from which its fields have another label than the last."""

    labels: dict[int, list[tuple[int, FieldLabel]]] = field(default_factory=dict)
    changing: set[int] = field(default_factory=set)
    fields: int = 0


async def reread_stored_fields(
    catalog: Replica, gateways: Gateways, reader: FieldReader, upload_threads: Threads
) -> None:
    while catalog.ready and gateways.leads() and catalog.view.unread:
        view = await catalog.sync()
        if stream := view.stream(next(iter(view.unread), "")):
            await _Rereading(
                catalog, reader, upload_threads, stream, view.unread[stream.name]
            ).advance()


class _Rereading:
    """Of some of one stream's variables."""

    def __init__(
        self,
        catalog: Replica,
        reader: FieldReader,
        upload_threads: Threads,
        stream: Stream,
        unread: tuple[int, int],
    ) -> None:
        self._catalog, self._reader, self._upload_threads = catalog, reader, upload_threads
        self._stream, self._unread = stream, unread
        self._first, self._last = unread
        self._found = Corrections()
        self._next: int | None = None  # the first variable left for another entry

    async def advance(self) -> None:
        batch: list[StoredField] = []
        for stored in self._fields():
            batch.append(stored)
            if len(batch) == FIELDS_A_READ:
                await self._read(batch)
                batch = []
        await self._read(batch)
        await self._record()

    def _fields(self) -> Iterator[StoredField]:
        found, numbers = self._found, self._stream.schema.variables
        for number in numbers[numbers >= self._first].tolist():
            if found.fields >= FIELDS_AN_ENTRY or len(found.changing) >= CHANGES_AN_ENTRY:
                self._next = number
                return
            fields: Fields = fields_of(self._stream, number)
            live = self._stream.are_live(fields["sequence"]) & (fields["sequence"] <= self._last)
            for sequence, *address in fields[live].tolist():
                found.fields += 1
                yield StoredField(number, sequence, tuple(address))

    async def _read(self, batch: list[StoredField]) -> None:
        """A field that is lost, or that can no longer be read, goes with the one before it."""
        view = self._catalog.view
        for stored, label in zip(batch, await self._labels(batch), strict=True):
            known = self._found.labels.setdefault(stored.variable, [])
            old = view.variable(stored.variable)
            if label and label.variable != old and not (known and known[-1][1] == label):
                [label] = await self._labels([stored], verify=True)  # It may be damage.
            if label and await self._has_rival(stored, label):
                label = FieldLabel(old, view.grids[old.key["gridspec"]])
            if label and not (known and known[-1][1] == label):
                known.append((stored.sequence, label))
                if label.variable != old:
                    self._found.changing.add(stored.variable)

    async def _labels(
        self, batch: list[StoredField], *, verify: bool = False
    ) -> list[FieldLabel | None]:
        headers = await _read_headers(self._reader, [one.address for one in batch], verify=verify)
        variables = [self._catalog.view.variable(one.variable) for one in batch]
        return await self._upload_threads.run(list, map(_label, variables, headers))

    async def _has_rival(self, stored: StoredField, label: FieldLabel) -> bool:
        """Whether other bytes have been saved under the new key. Both then keep their own."""
        view = self._catalog.view
        number = view.numbers.get(label.variable.identity)
        if number is None or number == stored.variable:
            return False
        saved = view.locate(number, self._stream.moment(stored.sequence))
        if not (saved and saved.address):
            return False
        ours, theirs = await self._reader.digests([stored.address, saved.address])
        return ours != theirs

    async def _record(self) -> None:
        changing = {number: self._found.labels[number] for number in sorted(self._found.changing)}
        labels = [label for own in changing.values() for _, label in own]
        if labels:
            variables = {label.variable.identity: label.variable for label in labels}
            grids = {label.grid.name: label.grid for label in labels}
            await self._catalog.propose(Define(list(variables.values()), list(grids.values())))
        changes = []
        for number, own in changing.items():
            becomes = [self._catalog.view.numbers[label.variable.identity] for _, label in own]
            if set(becomes) != {number}:
                changes.append(Relabelling(number, [first for first, _ in own], becomes))
        name = self._stream.name
        await self._catalog.propose(Relabel(name, self._unread, self._next, changes))


def _label(stored: Variable, header: bytes | None) -> FieldLabel | None:
    try:
        fresh = grib.identify(header) if header else None
    except BadGrib:
        return None
    return fresh and FieldLabel(revised(stored, fresh[0]), fresh[1])


async def _read_headers(
    reader: FieldReader, addresses: list[Address], *, verify: bool
) -> list[bytes | None]:
    headers: list[bytes | None] = [None] * len(addresses)
    if not addresses:
        return headers
    fanout = reader.fanout(Read("headers", b"", verify=verify), HEADER_COST, bulk=True)
    for reply in (await fanout.read(slices_at(addresses))).insist(LOST).replies:
        tiles = reply.value.tiles
        rows = rows_of(b"".join(tile.spans for tile in tiles)).tolist()
        lengths = np.frombuffer(b"".join(tile.lengths for tile in tiles), "<i8")
        for row, end, length in zip(rows, lengths.cumsum().tolist(), lengths.tolist(), strict=True):
            headers[row] = bytes(reply.body[end - length : end])
    return headers
