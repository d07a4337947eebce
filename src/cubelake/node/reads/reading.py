"""Turns slices into tiles. What is absent or damaged here is handed back, never guessed."""

import contextlib
from collections import Counter
from collections.abc import Iterator
from dataclasses import dataclass
from functools import cached_property
from itertools import accumulate

import numpy as np

from cubelake import kernel
from cubelake.errors import BadGrib
from cubelake.kernel import sheets
from cubelake.model.arrays import Buffer, Flags, Ints
from cubelake.model.ranges import as_ranges, cells_in
from cubelake.model.slices import COUNT, ROW, VOLUME, FieldList, expand, gather, spans_of, table_of
from cubelake.node.calls import Read, Tile, Tiles
from cubelake.node.copies.volume import VolumeCopy
from cubelake.node.shards.file import Shard
from cubelake.node.shards.reading import Steps, read_sealed
from cubelake.node.shards.store import ShardStore
from cubelake.node.storage.disk import Disk
from cubelake.node.table import DIGEST, INDEX_LENGTH, LENGTH, OFFSET, SEAL, FieldTable
from cubelake.transport import Reply

VOLUMES_AT_ONCE = 64  # that one read holds open
SKIMMED_FROM = 1 << 18  # bytes of a message


@dataclass
class FoundFields:
    """Slices, and a table entry for each of their fields."""

    volumes: dict[int, VolumeCopy]
    slices: Ints
    entries: Ints

    @cached_property
    def fields(self) -> FieldList:
        """A sound read does without it, since NumPy is slow to call when caches are cold."""
        return expand(self.slices)

    def where(self, which: Flags) -> "FoundFields":
        slices = gather(self.fields[which]) if which.any() else self.slices[:0]
        return FoundFields(self.volumes, slices, self.entries[which])

    def stored(self) -> kernel.StoredFields:
        fds = np.array([self.volumes[n].fd for n in self.slices[:, VOLUME].tolist()], np.int32)
        of_each = (self.entries[:, at] for at in (OFFSET, LENGTH, INDEX_LENGTH, SEAL))
        return kernel.StoredFields.of(fds.repeat(self.slices[:, COUNT]), *of_each)


class Reading:
    """One Read call. Its steps run on threads."""

    def __init__(self, disk: Disk, call: Read) -> None:
        self._disk = disk
        self._call = call
        self._answer = Tiles([])
        self._buffers: list[Buffer] = []
        self._lacking: list[Ints] = []

    def steps(self) -> Steps[Reply[Tiles]]:
        slices = table_of(self._call.slices)
        numbers = set(slices[:, VOLUME].tolist())
        if self._call.holders and (shards := ShardStore(self._disk).open_all(numbers)):
            is_sealed = np.isin(slices[:, VOLUME], list(shards)) if numbers - shards.keys() else ...
            yield from self._sealed(shards, slices[is_sealed])
            slices = slices[:0] if is_sealed is ... else slices[~is_sealed]
        return self.of_copies(slices)

    def of_copies(self, slices: Ints) -> Reply[Tiles]:
        """The answer, with these slices from volumes that are not sealed."""
        read = {"values": self._values, "messages": self._messages, "digests": self._digests}
        read["headers"] = self._headers
        for found in self.find(slices):
            read[self._call.want](found)
        self._answer.lacking = b"".join(slices.tobytes() for slices in self._lacking)
        self._disk.counters["read_bytes"] += self._answer.read_bytes
        return Reply(self._answer, self._buffers)

    def _sealed(self, shards: dict[int, Shard], slices: Ints) -> Steps[None]:
        served = yield from read_sealed(shards, slices, self._call)
        self._answer.read_bytes += served.read_bytes
        self._lacking += [served.absent, served.damaged]
        for stripe in set(served.absent[:, VOLUME].tolist()):
            ShardStore(self._disk).head(stripe)  # If that is damaged, repair hears of it.
        self._disk.counters["sealed_fields"] += sum(slices[:, COUNT].tolist())
        for part in served.parts:
            self._add_tile(*part)

    def find(self, slices: Ints) -> Iterator[FoundFields]:
        """Those that are held here, of many volumes at a time."""
        slices = slices[slices[:, VOLUME].argsort(kind="stable")]
        counts = Counter(slices[:, VOLUME].tolist())  # of each volume's slices
        numbers, bounds = list(counts), [0, *accumulate(counts.values())]
        self._disk.announce(filter(self._disk.holds, numbers))
        for first in range(0, len(numbers), VOLUMES_AT_ONCE):
            volumes, entries = {}, []
            last = min(first + VOLUMES_AT_ONCE, len(numbers))
            for at in range(first, last):
                own = slices[bounds[at] : bounds[at + 1]]
                if volume := self._volume(numbers[at]):
                    volumes[volume.number] = volume
                entries.append((volume or FieldTable()).look_up(own))
            found = FoundFields(
                volumes, slices[bounds[first] : bounds[last]], np.concatenate(entries)
            )
            if np.count_nonzero(found.entries[:, LENGTH]) < len(found.entries):
                held = found.entries[:, LENGTH] > 0
                self._lacking.append(found.where(~held).slices)
                found = found.where(held)
            if len(found.entries):
                yield found

    def _volume(self, number: int) -> VolumeCopy | None:
        try:
            return self._disk.volume(number)
        except OSError:  # Repair tries it next, and moves the volume if that fails too.
            self._disk.damage.setdefault(number, set())
            raise

    def _values(self, found: FoundFields) -> None:
        ranges = as_ranges(self._call.ranges)
        try:
            volumes = found.slices[:, VOLUME].repeat(found.slices[:, COUNT])
            cuts = [*self._disk.followed.cut(volumes, found.entries, found.stored(), self._call)]
        except ValueError:  # Indexed by a release that took its grid for a smaller one.
            return self._decode_whole(found, ranges)
        for which, result in cuts:
            self._add_cut(found.where(which) if cuts[1:] else found, result, ranges)

    def _add_cut(self, found: FoundFields, result: kernel.Extracted, ranges: Ints) -> None:
        self._disk.counters["indexed_fields"] += len(found.entries)
        self._answer.read_bytes += result.read_bytes
        if not np.count_nonzero(result.status):
            return self._add_tile(found.slices[:, (ROW, COUNT)].tobytes(), [result.tile], b"")
        if (done := result.status == kernel.OK).any():
            self._add(found.fields.row[done], [result.tile])
        self._damaged(found.where(result.status == kernel.DAMAGED))
        self._unscaled(found.where(result.status == kernel.OPAQUE), ranges)

    def _unscaled(self, found: FoundFields, ranges: Ints) -> None:
        """Doubles are cut as their words. Only ecCodes decodes the others."""
        are_doubles = sheets.read_headers(found.stored())[0]["kind"] == sheets.DOUBLES
        if are_doubles.any():
            doubles = found.where(are_doubles)
            result = kernel.extract(*doubles.stored(), 2 * ranges, words=True)
            self._answer.read_bytes += result.read_bytes
            if (done := result.status == kernel.OK).any():
                self._add(doubles.fields.row[done], [kernel.doubles_of(result.tile)])
            self._damaged(doubles.where(~done))
        self._decode_whole(found.where(~are_doubles), ranges)

    def _decode_whole(self, found: FoundFields, ranges: Ints) -> None:
        if not len(found.entries):
            return
        from cubelake.grib import decode  # ecCodes is slow to load, and most nodes never need it.

        cells = cells_in(ranges)
        cut = {row: decode(message)[cells] for row, message in self._whole(found)}
        if cut:
            self._add(np.array(list(cut)), [kernel.float_tile(np.array(list(cut.values())))])

    def _messages(self, found: FoundFields) -> None:
        if messages := dict(self._whole(found)):
            lengths = np.array([len(message) for message in messages.values()], np.int64)
            self._add(np.array(list(messages)), list(messages.values()), lengths.tobytes())

    def _headers(self, found: FoundFields) -> None:
        """Messages without their values. Large ones are checked only with `verify`."""
        from cubelake.grib.messages.skimming import header_of, skim

        headers: dict[int, bytes] = {}
        large = (found.entries[:, LENGTH] > SKIMMED_FROM) & (not self._call.verify)
        for at in np.flatnonzero(large):
            fd, entry = found.volumes[found.fields.volume[at]].fd, found.entries[at]
            with contextlib.suppress(BadGrib, OSError):  # Reading it whole will tell why.
                headers[int(found.fields.row[at])] = skim(
                    fd, int(entry[OFFSET]), int(entry[LENGTH])
                )
        for row, message in self._whole(found.where(~np.isin(found.fields.row, list(headers)))):
            headers[row] = header_of(message)
        if headers:
            lengths = np.array([len(header) for header in headers.values()], np.int64)
            self._add(np.array(list(headers)), list(headers.values()), lengths.tobytes())

    def _digests(self, found: FoundFields) -> None:
        if self._call.verify:
            found = found.where(np.isin(found.fields.row, [row for row, _ in self._whole(found)]))
        if len(found.entries):
            self._add(found.fields.row, [found.entries[:, DIGEST:].tobytes()])

    def _whole(self, found: FoundFields) -> Iterator[tuple[int, memoryview]]:
        damaged = np.zeros(len(found.entries), bool)
        for at, entry in enumerate(found.entries):
            record = found.volumes[found.fields.volume[at]].read_record(entry)
            damaged[at] = record is None
            if record is not None:
                self._answer.read_bytes += len(record)
                yield int(found.fields.row[at]), record[: entry[LENGTH]]
        self._damaged(found.where(damaged))

    def _damaged(self, found: FoundFields) -> None:
        if len(found.entries):
            for number in set(found.fields.volume.tolist()):
                entries = found.entries[found.fields.volume == number]
                self._disk.report_damage(found.volumes[number], entries)
            self._lacking.append(found.slices)

    def _add(self, rows: Ints, buffers: list[Buffer], lengths: bytes = b"") -> None:
        self._add_tile(spans_of(rows), buffers, lengths)

    def _add_tile(self, spans: bytes, buffers: list[Buffer], lengths: bytes) -> None:
        if self._call.want == "values":
            buffers = [kernel.compact_tile(buffers[0], self._call.newest_tiles)]
        self._answer.tiles.append(Tile(spans, sum(map(len, buffers)), lengths))
        self._buffers += buffers
