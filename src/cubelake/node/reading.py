"""Turns pieces into tiles. What is absent or damaged here is handed back, never guessed."""

from collections.abc import Iterator
from dataclasses import dataclass

import numpy as np

from cubelake import kernel
from cubelake.model.answer import Buffer
from cubelake.model.arrays import Flags, Ints, aranges
from cubelake.model.pieces import VOLUME, expand, gather, spans_of, table_of
from cubelake.node.calls import Read, Tile, Tiles
from cubelake.node.disk import Disk
from cubelake.node.series.reading import SeriesReading
from cubelake.node.table import DIGEST, LENGTH
from cubelake.node.volume import Volume
from cubelake.transport import Reply


@dataclass(slots=True)
class Found:
    """Fields of one volume: `fields` as from pieces.expand, and a table entry for each."""

    volume: Volume
    fields: Ints
    entries: Ints

    @property
    def rows(self) -> Ints:
        """Of the answer."""
        return self.fields[3]

    def where(self, which: Flags) -> "Found":
        return Found(self.volume, self.fields[:, which], self.entries[which])


class Reading:
    """One Read call. Runs on a thread."""

    def __init__(self, disk: Disk, call: Read) -> None:
        self._disk = disk
        self._call = call
        self._answer = Tiles([])
        self._buffers: list[Buffer] = []
        self._lacking: list[Ints] = []

    def run(self) -> Reply[Tiles]:
        read = {"values": self._values, "messages": self._messages, "digests": self._digests}
        pieces = table_of(self._call.pieces)
        if self._call.want == "values" and self._disk.series.bytes:
            pieces = self._from_series_copy(pieces)
        for number in sorted(set(pieces[:, VOLUME].tolist())):
            own = pieces[pieces[:, VOLUME] == number]
            volume = self._disk.volume(number)
            if volume is None:
                self._lacking.append(own)
                continue
            found = Found(volume, expand(own), volume.look_up(own))
            held = found.entries[:, LENGTH] > 0
            if not held.all():
                self._lacking.append(gather(found.fields[:, ~held]))
                found = found.where(held)
            if len(found.entries):
                read[self._call.want](found)
        self._answer.lacking = b"".join(pieces.tobytes() for pieces in self._lacking)
        self._disk.counters["read_bytes"] += self._answer.read_bytes
        return Reply(self._answer, self._buffers)

    def _from_series_copy(self, pieces: Ints) -> Ints:
        """Returns the pieces that are left."""
        served = SeriesReading(self._disk, self._call.ranges).run(pieces)
        self._answer.read_bytes += served.read_bytes
        if served.spans:
            self._answer.tiles.append(Tile(served.spans, len(served.tile)))
            self._buffers.append(served.tile)
        return served.left

    def _values(self, found: Found) -> None:
        entries, ranges = found.entries, table_of(self._call.ranges, 2)
        result = kernel.extract(*found.volume.stored_fields(entries), ranges)
        self._disk.counters["indexed_fields"] += len(entries)
        self._answer.read_bytes += result.read_bytes
        done = result.status == kernel.OK
        if done.any():
            self._add(found.rows[done], [result.tile])
        if not done.all():
            self._damaged(found.where(result.status == kernel.DAMAGED))
            self._decode_whole(found.where(result.status == kernel.OPAQUE), ranges)

    def _decode_whole(self, found: Found, ranges: Ints) -> None:
        if not len(found.entries):
            return
        from cubelake.grib import decode  # ecCodes is slow to load, and most nodes never need it.

        cells = aranges(ranges[:, 0], ranges[:, 1] - ranges[:, 0])
        cut = {row: decode(message)[cells] for row, message in self._whole(found)}
        if cut:
            self._add(np.array(list(cut)), [kernel.float_tile(np.array(list(cut.values())))])

    def _messages(self, found: Found) -> None:
        if messages := dict(self._whole(found)):
            lengths = np.array([len(message) for message in messages.values()], np.int64)
            self._add(np.array(list(messages)), list(messages.values()), lengths.tobytes())

    def _digests(self, found: Found) -> None:
        self._add(found.rows, [found.entries[:, DIGEST:].tobytes()])

    def _whole(self, found: Found) -> Iterator[tuple[int, memoryview]]:
        damaged = np.zeros(len(found.entries), bool)
        for at, entry in enumerate(found.entries):
            record = found.volume.read_record(entry)
            damaged[at] = record is None
            if record is not None:
                self._answer.read_bytes += len(record)
                yield int(found.rows[at]), record[: entry[LENGTH]]
        self._damaged(found.where(damaged))

    def _damaged(self, found: Found) -> None:
        if len(found.entries):
            self._disk.report_damage(found.volume, found.entries)
            self._lacking.append(gather(found.fields))

    def _add(self, rows: Ints, buffers: list[Buffer], lengths: bytes = b"") -> None:
        self._answer.tiles.append(Tile(spans_of(rows), sum(map(len, buffers)), lengths))
        self._buffers += buffers
