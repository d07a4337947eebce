"""One shard's file: a header, the stripe's head, the shard's bytes, a checksum a block, and
perhaps an apron.
"""

import errno
import os
import struct
from collections.abc import Iterator
from pathlib import Path

import msgspec
import numpy as np
import xxhash

from cubelake import sealed
from cubelake.host.buffers import PAGE
from cubelake.model.arrays import Buffer, Flags, Ints, aranges
from cubelake.node.calls import LENGTH, OFFSET, ShardInfo
from cubelake.node.copies.uncached import read_range, write_range
from cubelake.node.shards.scattered import FEWEST_RANGES, ScatteredReader
from cubelake.node.storage.files import open_shared, write_at
from cubelake.runtime import runtime

MAGIC = b"CLSHARD2"
PREFIX = struct.Struct("<8sIIQ")  # magic, the lengths of the info and the head, their checksum
BLOCK = 64 << 10
BATCH_BLOCKS = 64
CHECK_BLOCKS = 256  # that are reread at a time, since their checksums take a seek of their own
LONG_RANGE = 256 << 10  # From this on, upkeep reads past the page cache.
SUM_BYTES = 8
APRON_ALIGNMENT = 4096  # so that writing one tears none of the shard's sectors
FIRST_READ = 64 << 10  # holds most heads
UNCACHED_FROM = 256 << 20  # A sweep through a larger shard would push out what reads need.
DIRECT_DRAFT_FROM = 16 << 20  # The cache would hand the disk a larger one all at once.


class DamagedShard(Exception):
    """Nothing in the file can be used."""


def header_of(info: ShardInfo, head: Buffer) -> bytes:
    packed = msgspec.msgpack.encode(info)
    checksum = xxhash.xxh3_64_intdigest(packed + bytes(head))
    return PREFIX.pack(MAGIC, len(packed), len(head), checksum) + packed + bytes(head)


def mark_of(head: Buffer) -> int:
    return xxhash.xxh3_64_intdigest(head) >> 1


def count_blocks(info: ShardInfo) -> int:
    return -(-info.length // BLOCK)


def block_ranges(info: ShardInfo, blocks: Ints) -> Ints:
    lengths = np.minimum(BLOCK, info.length - blocks * BLOCK)
    return np.stack([np.full(len(blocks), info.stripe), blocks * BLOCK, lengths], axis=1)


def in_batches(blocks: Ints, each: int = BATCH_BLOCKS) -> list[Ints]:
    return [blocks[at : at + each] for at in range(0, len(blocks), each)]


def checksums(info: ShardInfo, first: int, data: Buffer) -> bytes:
    """Of the blocks from `first` on. No block passes for another, nor for another shard's."""
    view, seed = memoryview(data).cast("B"), info.mark + (info.index << 40) + first
    return b"".join(
        xxhash.xxh3_64_digest(view[at : at + BLOCK], (seed + at // BLOCK) % 2**64)
        for at in range(0, len(view), BLOCK)
    )


def write_blocks(
    fd: int,
    body_at: int,
    info: ShardInfo,
    first: int,
    data: Buffer,
    sums: Buffer,
    *,
    draft: bool = False,
) -> None:
    """Only a draft goes past the cache, which a reader might fill meanwhile with the old bytes."""
    write = write_range if draft and info.length >= DIRECT_DRAFT_FROM else write_at
    write(fd, data, body_at + first * BLOCK)
    write_at(fd, sums, body_at + info.length + first * SUM_BYTES)


class Shard:
    """Thread-safe. The file closes with the last reference, so no reader loses its descriptor."""

    def __init__(self, path: Path, stripe: int) -> None:
        self._file = open_shared(path)
        self.fd = self._file.fileno()
        if hasattr(os, "posix_fadvise"):  # Reads announce their own ranges, and need no others.
            os.posix_fadvise(self.fd, 0, 0, os.POSIX_FADV_RANDOM)
        self.info, head, self.body_at = read_header(self.fd, direct=False)
        if self.info.stripe != stripe:
            raise DamagedShard
        start, data = self.info.index * self.info.length, self.info.index < self.info.data_shards
        if self.info.data_shards == 1:  # Each shard is then the whole body.
            start, data = 0, True
        stop = start + self.info.length * data
        span = start, stop, self.body_at, self.info.length
        self.end = self.body_at + self.info.length + count_blocks(self.info) * SUM_BYTES
        self.apron_at = self.end + -self.end % APRON_ALIGNMENT
        self.apron_bytes = max(0, os.fstat(self.fd).st_size - self.apron_at - SUM_BYTES) * data
        apron = self.apron_at, self.apron_bytes
        self.sealed = sealed.Sealed(head, self.fd, *span, follows_head=True, apron=apron)
        self.handle = self.sealed.handle
        self.scattered = ScatteredReader(self.fd, direct=self.info.length >= UNCACHED_FROM)

    def head(self) -> bytes:
        """From the disk. Raises DamagedShard if a restart could not open the file."""
        status = os.fstat(self.fd)
        if not status.st_nlink:
            raise DamagedShard
        return read_header(self.fd, direct=True)[1]

    def forget(self, blocks: Ints) -> None:
        """Drops them from the page cache, where they may have gone bad."""
        for block in blocks.tolist() if hasattr(os, "posix_fadvise") else ():
            start = (self.body_at + block * BLOCK) // PAGE * PAGE
            os.posix_fadvise(self.fd, start, BLOCK + PAGE, os.POSIX_FADV_DONTNEED)

    def reread(self, blocks: Ints) -> Iterator[tuple[int, Buffer | None]]:
        """Each of these ascending blocks, and its bytes if they pass their checksum."""
        for batch in in_batches(blocks, CHECK_BLOCKS):
            for run in np.split(batch, np.flatnonzero(np.diff(batch) != 1) + 1):
                yield from zip(run.tolist(), self._reread(int(run[0]), len(run)), strict=True)

    def mend(self, blocks: Ints, data: Buffer) -> None:
        """In place: they are damaged already, so a crash meanwhile makes nothing worse."""
        view = memoryview(data).cast("B")
        lengths = block_ranges(self.info, blocks)[:, LENGTH].tolist()
        for block, length in zip(blocks.tolist(), lengths, strict=True):
            own, view = view[:length], view[length:]
            sums = checksums(self.info, block, own)
            write_blocks(self.fd, self.body_at, self.info, block, own, sums)
        runtime().fdatasync(self.fd)

    def reread_apron(self) -> Buffer | None:
        """Empty if it has none. None if anything but a sound one follows its checksums."""
        size = max(0, os.fstat(self.fd).st_size - self.end)
        if (found := read_range(self.fd, self.end, size, direct=True)) is None:
            return None
        apron = found[self.apron_at - self.end : -SUM_BYTES]
        return apron if bytes(found) == self._ending_with(apron) else None

    def write_apron(self, apron: Buffer) -> None:
        """The caller must sync. The last sector of the checksums is written only if it is wrong."""
        ending, gap = self._ending_with(apron), self.apron_at - self.end
        size = os.fstat(self.fd).st_size
        is_clear = size <= self.end or read_range(self.fd, self.end, gap, direct=True) == bytes(gap)
        try:
            write_at(self.fd, ending[gap * is_clear :], self.end + gap * is_clear)
        except OSError:  # Half of one would count as damage for as long as the disk is full.
            os.ftruncate(self.fd, size)
            raise
        if size > self.end + len(ending):
            os.ftruncate(self.fd, self.end + len(ending))

    def _ending_with(self, apron: Buffer) -> bytes:
        seed = self.info.mark + (self.info.index << 40) + count_blocks(self.info)
        checksum = xxhash.xxh3_64_digest(apron, seed % 2**64)
        return b"".join([bytes(self.apron_at - self.end), apron, checksum]) if apron else b""

    def read_run(self, first: int, count: int) -> tuple[Buffer, Flags]:
        """Consecutive blocks from the disk, and which pass their checksums. Raises OSError."""
        size = min(count * BLOCK, self.info.length - first * BLOCK)
        data = read_range(self.fd, self.body_at + first * BLOCK, size, direct=True)
        sums_at = self.body_at + self.info.length + first * SUM_BYTES
        sums = read_range(self.fd, sums_at, count * SUM_BYTES, direct=True)
        if data is None or sums is None:
            raise OSError("the file is cut short or cannot be read")
        found = np.frombuffer(checksums(self.info, first, data), "<i8")
        return data, found == np.frombuffer(sums, "<i8")

    def _reread(self, first: int, count: int) -> list[Buffer | None]:
        try:
            data, sound = self.read_run(first, count)
        except OSError:
            return [self._reread(first + at, 1)[0] if count > 1 else None for at in range(count)]
        return [data[at * BLOCK :][:BLOCK] if ok else None for at, ok in enumerate(sound.tolist())]


def _read_all(fd: int, offset: int, size: int, *, direct: bool) -> bytes:
    if (data := read_range(fd, offset, size, direct=direct)) is None:
        raise OSError(errno.EIO, "the file cannot be read")
    return bytes(data)


def read_header(fd: int, *, direct: bool) -> tuple[ShardInfo, bytes, int]:
    """Returns the info, the head and where the body begins. A read that fails raises OSError."""
    file_size = os.fstat(fd).st_size
    start = _read_all(fd, 0, min(FIRST_READ, file_size), direct=direct).ljust(PREFIX.size)
    magic, info_length, head_length, checksum = PREFIX.unpack_from(start)
    end = PREFIX.size + info_length + head_length
    if magic != MAGIC or end > file_size:
        raise DamagedShard
    if end > len(start):
        start += _read_all(fd, len(start), end - len(start), direct=direct)
    rest = start[PREFIX.size : end]
    if xxhash.xxh3_64_intdigest(rest) != checksum:
        raise DamagedShard
    try:
        info = msgspec.msgpack.decode(rest[:info_length], type=ShardInfo)
    except msgspec.DecodeError:
        raise DamagedShard from None
    return info, rest[info_length:], end


def sound_block(fd: int, body_at: int, info: ShardInfo, block: int) -> bytes | None:
    """Needs no header. Returns None for a damaged block, and raises OSError if a read fails."""
    sum_at = body_at + info.length + block * SUM_BYTES
    if os.fstat(fd).st_size < sum_at + SUM_BYTES:
        return None
    length = min(BLOCK, info.length - block * BLOCK)
    data = _read_all(fd, body_at + block * BLOCK, length, direct=True)
    is_sound = checksums(info, block, data) == _read_all(fd, sum_at, SUM_BYTES, direct=True)
    return data if is_sound else None


def read_unchecked(shards: list[Shard], counts: Ints, ranges: Ints) -> Buffer:
    """So many of the ranges from each shard in turn. Raises OSError."""
    fds, starts = np.array([(shard.fd, shard.body_at) for shard in shards]).repeat(counts, 0).T
    ranges = np.column_stack([ranges[:, OFFSET] + starts, ranges[:, LENGTH]])
    if len(shards) == 1 and len(ranges) > FEWEST_RANGES:
        return shards[0].scattered.read(ranges)
    return sealed.read_ranges(fds, ranges)


def read_long(shards: list[Shard], counts: Ints, ranges: Ints) -> list[Buffer]:
    """As `read_unchecked`, past the page cache, and each range into a buffer of its own."""
    parts: list[Buffer] = []
    for at, (_, offset, length) in zip(
        np.arange(len(shards)).repeat(counts), ranges.tolist(), strict=True
    ):
        shard = shards[at]
        if (data := read_range(shard.fd, shard.body_at + offset, length, direct=True)) is None:
            raise OSError("the file is cut short or cannot be read")
        parts.append(data)
    return parts


def blocks_of(ranges: Ints) -> Ints:
    """Those that any of the ranges touches, ascending."""
    first, last = ranges[:, OFFSET] // BLOCK, (ranges[:, OFFSET] + ranges[:, LENGTH] - 1) // BLOCK
    return np.unique(aranges(first, last + 1 - first))
