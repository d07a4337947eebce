"""The short way to cut values, for a read of open shards and copies that finds no damage.

A small read runs on the kernel's own threads if memory has its bytes, or they lie on a quick disk.
Each line here takes the GIL from all of the node's disks, so there are few, and none runs for each
stripe. What they cannot cut is left to `reading`. See journal/reads-without-the-gil.md.
"""

import contextlib
import struct
from array import array
from typing import NamedTuple

import msgspec
import numpy as np

from cubelake import kernel
from cubelake.flow.disk_queue import SLOW_READ, DiskQueue
from cubelake.kernel import sheets
from cubelake.kernel.extraction import begin_extract
from cubelake.kernel.sheets import FATE, Reach
from cubelake.model.arrays import Buffer, Ints
from cubelake.model.ranges import as_ranges
from cubelake.model.slices import COUNT, ROW, VOLUME, WIDTH, table_of
from cubelake.node.calls import Read, Tile, Tiles
from cubelake.node.copies.volume import VolumeCopy
from cubelake.node.reads.native import NativeReads
from cubelake.node.reads.reading import VOLUMES_AT_ONCE, Reading
from cubelake.node.shards.gathering import Gatherer, Wanted
from cubelake.node.storage.disk import Disk
from cubelake.node.table import INDEX_LENGTH, LENGTH, OFFSET, SEAL
from cubelake.sealed.read.layers import is_large_area
from cubelake.transport import Reply

MOST_BYTES, MOST_VALUES = 6 << 20, 3 << 19  # which take a thread about 3 ms
MOST_COPIES = 256  # fields
MOST_GATHERED = 128  # ranges
# Filling the page cache costs several direct reads. On a quick disk, a call that finds its bytes
# there pays for another to fill it, and one that does not pays this share. So many can be saved up.
FILL_SHARE, MOST_FILLS = 1 / 32, 8.0


class Progress(msgspec.Struct):
    """How far a read has come."""

    reply: Reply[Tiles]
    rest: bytes  # the slices that are yet to be cut
    is_stuck: bool = False  # They must go the long way.


class Copies(NamedTuple):
    """Unsealed fields, which are all here."""

    volumes: list[VolumeCopy]  # Their files stay open.
    numbers: Ints  # of each field's volume
    entries: Ints
    stored: kernel.StoredFields
    spans: bytes


def plain_cells(call: Read) -> int:
    """How many it asks for, or 0 if it must go the long way."""
    if call.want != "values" or call.reduce:
        return 0
    edges = memoryview(call.ranges).cast("q")
    cells = sum(edges[1::2]) - sum(edges[::2])
    return 0 if is_large_area(cells, len(edges) // 2) else cells


def joined(first: Reply[Tiles], last: Reply[Tiles]) -> Reply[Tiles]:
    """Only the last says what is lacking."""
    last.value.tiles[:0] = first.value.tiles
    last.value.read_bytes += first.value.read_bytes
    return Reply(last.value, [*first.buffers, *last.buffers])


def _as_slices(parts: bytes) -> bytes:
    """In the order of their rows."""
    table = table_of(parts, sheets.PART_WIDTH)
    return table[table[:, ROW].argsort(), :FATE].tobytes()


class AtOnce:
    def __init__(self, disk: Disk, queue: DiskQueue, native: NativeReads) -> None:
        self._disk, self._queue, self._native = disk, queue, native
        self._was_warm = True  # The last read needed only the page cache, so the next may too.
        self._fills = MOST_FILLS

    async def natively(
        self, call: Read, cells: int, progress: Progress, gatherer: Gatherer
    ) -> None:
        """Cuts as much as needs no Python thread."""
        values = sum(memoryview(call.slices).cast("q")[COUNT::WIDTH]) * cells
        may_wait = self._native.may_wait(call.bulk)
        if values > MOST_VALUES or not (may_wait or self._native.has_room(call.bulk)):
            return
        if call.holders and may_wait:
            reach = Reach(MOST_BYTES, False, False, False, self._spares_cache())
            if wanted := await self._cut_sealed(call, progress, reach):
                await self._cut_gathered(call, progress, reach, wanted, gatherer)
        elif call.holders and self._was_warm:
            await self._cut_sealed(call, progress, Reach(MOST_BYTES, True, True, not call.shards))
        if progress.rest and not progress.is_stuck:
            await self._cut_copies(call, progress, may_wait)

    def on_thread(self, call: Read, progress: Progress) -> None:
        shards = self._disk.opened_shards if call.holders else {}
        reach = Reach(all_or_none=True, partly=not call.shards, spares_cache=self._spares_cache())
        cut = sheets.cut_at_once(shards, progress.rest, call.ranges, call.skipped_shards(), reach)
        self._add_sealed(progress, cut, call)
        rest = progress.rest
        if not rest or any(map(self._disk.has_shard, memoryview(rest).cast("q")[VOLUME::WIDTH])):
            return
        with contextlib.suppress(OSError, ValueError):
            if own := self._find_copies(rest, waits=True):
                extracted = self._disk.followed.cut(own.numbers, own.entries, own.stored, call)
                self._add_copies(progress, own, extracted, call)
        if progress.rest:
            copies = Reading(self._disk, call).of_copies(table_of(rest))
            progress.reply, progress.rest = joined(progress.reply, copies), b""

    def _spares_cache(self) -> bool:
        return self._fills < 1 and self._queue.seconds_a_read < SLOW_READ

    async def _cut_sealed(
        self,
        call: Read,
        progress: Progress,
        reach: Reach,
        patches: bytes = b"",
        kept: object = None,
    ) -> bytes:
        """Returns the ranges that the rest wants. The patches point into `kept`."""
        asked = self._disk.opened_shards, progress.rest, call.ranges, call.skipped_shards()
        outcome = await self._native.run(sheets.begin_cut, *asked, reach, patches, kept=kept)
        if not outcome or (cut := sheets.Cut._make(outcome)).gave_up:
            return b""
        self._add_sealed(progress, cut, call)
        return cut.wanted

    async def _cut_gathered(
        self, call: Read, progress: Progress, reach: Reach, wanted: bytes, gatherer: Gatherer
    ) -> None:
        """Cuts the fields whose chunks lie in other shards, unless they are many or damaged."""
        wants, shards = sorted(set(struct.iter_unpack("4q", wanted))), self._disk.opened_shards
        infos = {number: shard.info for number, *_ in wants if (shard := shards.get(number))}
        if len(wants) > MOST_GATHERED or any(bad or n not in infos for n, _, _, bad in wants):
            return
        got = await gatherer.get(Wanted(np.array(wants), infos))
        assert not isinstance(got, list)
        patches, first = array("q"), sheets.address_of(got)
        at = first
        for number, start, length, _ in wants:
            patches.extend((number, start, length, at))
            at += length
        if at - first == len(got):
            await self._cut_sealed(call, progress, reach, patches.tobytes(), got)

    def _add_sealed(self, progress: Progress, cut: sheets.Cut, call: Read) -> None:
        progress.is_stuck = bool(cut.wanted)
        if not cut.spans:
            progress.rest = cut.others and progress.rest
            return
        self._was_warm = not cut.is_cold
        earned = -1 if cut.has_filled and self._fills >= 1 else FILL_SHARE if cut.is_cold else 1
        self._fills = min(self._fills + earned, MOST_FILLS)
        self._disk.counters["sealed_fields"] += sum(memoryview(cut.spans).cast("q")[1::2])
        self._add_tile(progress, cut.tile, cut.spans, cut.read_bytes, call)
        progress.rest = cut.others and _as_slices(cut.others)

    async def _cut_copies(self, call: Read, progress: Progress, may_wait: bool) -> None:
        followed = self._disk.followed
        is_worth_trying = may_wait or followed.volumes()
        if not (is_worth_trying and (own := self._find_copies(progress.rest, waits=False))):
            return
        loan = followed.redirect(
            own.numbers, own.entries, own.stored, call.request, needs_all=not may_wait
        )
        if not (may_wait or loan.which.all()):
            return
        status = np.empty(len(own.entries), np.uint8)
        with contextlib.suppress(ValueError):
            asked = own.stored, as_ranges(call.ranges), status
            if outcome := await self._native.run(begin_extract, *asked, kept=(own, loan)):
                tile, read_bytes = outcome
                self._add_copies(progress, own, kernel.Extracted(tile, status, read_bytes), call)
        if loan.slots and not progress.rest:
            self._disk.counters["fields_from_memory"] += int(np.count_nonzero(loan.which))

    def _find_copies(self, slices: bytes, *, waits: bool) -> Copies | None:
        """None unless they are few, and every field is here."""
        parts, disk = table_of(slices).tolist(), self._disk
        are_many = not waits and sum(part[COUNT] for part in parts) > MOST_COPIES
        if are_many or len(parts) > VOLUMES_AT_ONCE:
            return None
        volumes, found, fds, numbers, spans = [], [], array("i"), array("q"), array("q")
        for number, column, first, count, stride, row in parts:
            if not (volume := disk.volume(number) if waits else disk.opened_volume(number)):
                return None
            look_up = volume.entries_at if waits else volume.entries_at_once
            if (held := look_up(column, first, count, stride)) is None:
                return None
            volumes.append(volume)
            found.append(held)
            fds.extend([volume.fd] * count)
            numbers.extend([number] * count)
            spans.extend((row, count))
        entries = np.concatenate(found).T
        if entries.shape[1] != len(fds) or not entries[LENGTH].all():
            return None
        columns = entries[OFFSET], entries[LENGTH], entries[INDEX_LENGTH], entries[SEAL]
        stored = kernel.StoredFields.of(fds, *columns)
        return Copies(volumes, np.asarray(numbers), entries.T, stored, spans.tobytes())

    def _add_copies(
        self, progress: Progress, copies: Copies, cut: kernel.Extracted, call: Read
    ) -> None:
        """Unless any is damaged, or has no byte index."""
        if not cut.status.any():
            self._disk.counters["indexed_fields"] += len(cut.status)
            self._add_tile(progress, cut.tile, copies.spans, cut.read_bytes, call)
            progress.rest = b""

    def _add_tile(
        self, progress: Progress, tile: Buffer, spans: bytes, read_bytes: int, call: Read
    ) -> None:
        reply, tile = progress.reply, kernel.compact_tile(tile, call.newest_tiles)
        self._disk.counters["read_bytes"] += read_bytes
        reply.value.tiles.append(Tile(spans, len(tile)))
        reply.value.read_bytes += read_bytes
        reply.buffers = [*reply.buffers, tile]
