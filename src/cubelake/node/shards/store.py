"""The shards on a disk, and the drafts of those that are being written."""

import contextlib
import io
import logging
import os
from collections.abc import Iterable, Iterator, Sequence
from pathlib import Path

import numpy as np

from cubelake import sealed
from cubelake.errors import Conflict, StorageFull, Unavailable
from cubelake.model.arrays import Buffer, Flags, Ints, changes
from cubelake.node.calls import LENGTH, OFFSET, STRIPE, ReadShards, ShardInfo, ShardReport
from cubelake.node.shards import file
from cubelake.node.shards.file import BLOCK, DamagedShard, Shard
from cubelake.node.shards.scattered import FEWEST_RANGES
from cubelake.node.shards.sweeps import SweptShards
from cubelake.node.storage.disk import Disk, shard_file, writing
from cubelake.node.storage.files import sync_data, sync_folder, write_at
from cubelake.node.storage.recent import announce
from cubelake.runtime import runtime
from cubelake.scheduling.disk_queue import take_turn
from cubelake.transport import Reply

log = logging.getLogger(__name__)
SYNC_BYTES = 32 << 20  # of a draft, so that no one sync takes long
SYNC_COST = 8 << 20  # bytes that a hard disk moves in the time of one


class ShardStore:
    """Thread-safe. `disk.damage` has a shard's damaged blocks, or none if its header is damaged."""

    def __init__(
        self, disk: Disk, swept: Sequence[SweptShards] = (), drafts: str = "drafts"
    ) -> None:
        """`swept` has one for each flash disk that the node has at any time."""
        self._disk, self._swept, self._drafts_name = disk, swept, drafts

    @property
    def _drafts(self) -> Path:
        return self._disk.root / self._drafts_name

    def get(self, stripe: int) -> Shard | None:
        return self.open_all([stripe]).get(stripe)

    def open_all(self, numbers: Iterable[int]) -> dict[int, Shard]:
        """Those of these that the disk has a usable shard of."""
        found, closed = self._disk.open_shards(numbers)
        announce([shard_file(self._disk.folder, stripe) for stripe in closed], file.FIRST_READ)
        for stripe in closed:
            version = self._disk.shard_changes
            try:
                found[stripe] = Shard(shard_file(self._disk.folder, stripe), stripe)
            except (DamagedShard, sealed.BadHead, OSError):
                self.report_unusable(stripe)
            else:
                self._disk.keep_shard_open(stripe, found[stripe], version)
        return found

    def report_unusable(self, stripe: int) -> None:
        if self._disk.holds(stripe) and stripe not in self._disk.damage:
            log.warning("the shard of stripe %d cannot be opened", stripe)
            self._disk.damage.setdefault(stripe, set())
        self._disk.close_shard(stripe)

    def check(self, shard: Shard, blocks: Ints) -> dict[int, Buffer]:
        """Rereads these blocks, and returns the sound ones. Repair hears of the others."""
        stripe = shard.info.stripe
        sound = {block: data for block, data in shard.reread(blocks) if data is not None}
        if new := set(blocks.tolist()).difference(sound, self._disk.damage.get(stripe, ())):
            log.warning("the shard of stripe %d has %d damaged blocks", stripe, len(new))
            self._disk.counters["damaged_blocks"] += len(new)
            if self._disk.holds(stripe):
                self._disk.damage.setdefault(stripe, set()).update(new)
        return sound

    def head(self, stripe: int) -> tuple[Shard, bytes] | None:
        """Only of a shard that would outlast a restart."""
        if shard := self.get(stripe):
            try:
                return shard, shard.head()
            except (DamagedShard, OSError):
                self.report_unusable(stripe)
        return None

    def report(self, stripe: int) -> ShardReport:
        found = self.head(stripe)
        damaged = len(self._disk.damage.get(stripe, ()))
        return ShardReport(found[0].info if found else None, damaged)

    def serve(self, call: ReadShards) -> Reply[bytes]:
        if data := self._read_from_flash(call):
            self._disk.counters["shard_read_bytes"] += len(data)
            return Reply(b"\1" * len(call.table), [data])
        ranges = call.table
        firsts = changes(ranges[:, STRIPE])
        stripes, counts = ranges[firsts, STRIPE].tolist(), np.diff(firsts, append=len(ranges))
        found = {
            n: one
            for n, one in self.open_all(stripes).items()
            if one.info.index == call.index_of(n)
        }
        sound, parts = np.ones(len(ranges), bool), []
        if not call.verify and found.keys() == set(stripes):
            wanted = [found[n] for n in stripes], counts, ranges
            is_long = call.haste and ranges[:, LENGTH].mean() >= file.LONG_RANGE
            with contextlib.suppress(OSError):  # All together, or each would wait for the disk.
                parts = file.read_long(*wanted) if is_long else [file.read_unchecked(*wanted)]
        for stripe, first, count in () if parts else zip(stripes, firsts, counts, strict=True):
            own = slice(first, first + count)
            parts.append(self._read(found.get(stripe), ranges[own], call, sound[own]))
        self._disk.counters["shard_read_bytes"] += sum(map(len, parts))
        flags = sound.tobytes()
        return Reply(flags + call.digest(flags, parts) if call.with_digest else flags, parts)

    def put(self, info: ShardInfo, body_at: int, first: int, data: Buffer, sums: Buffer) -> None:
        """Blocks of a draft, in any order."""
        if len(data) > self._disk.measure_spare(len(data)):
            raise StorageFull("the node's disk is full")
        with self._draft(info) as fd:
            file.write_blocks(fd, body_at, info, first, data, sums, draft=True)
            if (first * BLOCK + len(data)) % SYNC_BYTES < len(data) < info.length:
                with take_turn(1, SYNC_COST):
                    runtime().fdatasync(fd)

    def salvage(self, info: ShardInfo, body_at: int, lacking: set[int]) -> set[int]:
        """Fills a draft's gaps from the file that it will replace. Returns those that are left.

        Raises Unavailable unless that file is shown to have nothing more, since a read that
        fails now may succeed later.
        """
        left = set(lacking)
        try:
            with io.FileIO(shard_file(self._disk.folder, info.stripe)) as old:
                for block in sorted(lacking):
                    if (data := file.sound_block(old.fileno(), body_at, info, block)) is not None:
                        self.put(info, body_at, block, data, file.checksums(info, block, data))
                        left.remove(block)
                if left and file.read_header(old.fileno(), direct=True)[0] != info:
                    raise Conflict(f"the node has another shard of stripe {info.stripe}")
        except (FileNotFoundError, DamagedShard):
            pass
        except OSError as error:
            raise Unavailable(
                f"the shard of stripe {info.stripe} cannot be read, and is kept since it may have"
                f" blocks that the others lack: {error}"
            ) from error
        return left

    def sync_draft(self, info: ShardInfo, head: Buffer) -> Shard:
        with self._draft(info) as fd:
            write_at(fd, file.header_of(info, head), 0)
            sync_data(fd)
            try:
                draft = Shard(self.draft_path(info), info.stripe)
                draft.head()
            except (DamagedShard, sealed.BadHead):
                raise Unavailable("a shard was damaged as it was written") from None
        return draft

    def install(self, draft: Shard, damaged: set[int]) -> None:
        """It replaces only a file that cannot be opened, or an equal one."""
        info = draft.info
        if (present := self.get(info.stripe)) and present.info != info:
            raise Conflict(f"the node has another shard of stripe {info.stripe}")
        with writing():
            self._disk.attach_shard(info.stripe, self.draft_path(info), damaged)
            sync_folder(self._disk.folder)
        self._disk.counters["shard_written_bytes"] += info.length
        self.get(info.stripe)

    def discard_drafts(self, stripe: int | None = None) -> None:
        """Of one stripe, or of all."""
        for path in sorted(self._drafts.glob(f"{stripe or '*'}.*")):
            path.unlink(missing_ok=True)

    def discard_idle_drafts(self, seen: set[tuple[Path, int]]) -> set[tuple[Path, int]]:
        """Those that have not grown since an earlier call, whose result is `seen`."""
        with contextlib.suppress(FileNotFoundError):
            now = {(path, path.stat().st_blocks) for path in self._drafts.glob("*")}
            for path, _ in sorted(now & seen):
                path.unlink()
            return now - seen
        return seen

    def _read_from_flash(self, call: ReadShards) -> Buffer | None:
        """Many ranges of one shard, if analysts go through it step by step."""
        ranges, swept = call.table, list(self._swept)
        if call.verify or not swept or len(ranges) <= FEWEST_RANGES or np.ptp(ranges[:, STRIPE]):
            return None
        shard = self.get(stripe := int(ranges[0, STRIPE]))
        if not shard or shard.info.index != call.index_of(stripe):
            return None
        places = np.column_stack([ranges[:, OFFSET] + shard.body_at, ranges[:, LENGTH]])
        return swept[stripe % len(swept)].read(shard, places)

    def _read(self, shard: Shard | None, ranges: Ints, call: ReadShards, sound: Flags) -> Buffer:
        """Clears the flags of those that it cannot give."""
        blocks: dict[int, Buffer] = {}
        if shard:
            if not call.verify:
                with contextlib.suppress(OSError):
                    return file.read_unchecked([shard], np.array([len(ranges)]), ranges)
            run = ranges[0, OFFSET] // BLOCK + np.arange(len(ranges))
            if call.haste and np.array_equal(ranges, file.block_ranges(shard.info, run)):
                with contextlib.suppress(OSError):  # Repair's usual call, which needs no copy.
                    data, passed = shard.read_run(int(run[0]), len(run))
                    if passed.all():
                        return data
            doubted = file.blocks_of(ranges)
            if not call.haste:  # A reader found them bad.
                shard.forget(doubted)
            checked = self.check(shard, doubted)
            blocks = checked if call.verify else {}
        sound[:] = [block in blocks for block in (ranges[:, OFFSET] // BLOCK).tolist()]
        return b"".join(
            blocks[at // BLOCK][at % BLOCK :][:length] if at // BLOCK in blocks else bytes(length)
            for at, length in ranges[:, OFFSET:].tolist()
        )

    @contextlib.contextmanager
    def _draft(self, info: ShardInfo) -> Iterator[int]:
        path = self.draft_path(info)
        with writing():
            self._drafts.mkdir(exist_ok=True)
            with io.FileIO(os.open(path, os.O_RDWR | os.O_CREAT, 0o600), "r+") as own:
                yield own.fileno()

    def draft_path(self, info: ShardInfo) -> Path:
        return self._drafts / f"{info.stripe}.{info.index}"
