"""Finds out from shard files alone which messages they hold, and how many losses those survive.

The files are parsed as docs/formats.md describes them. The lake's own code decodes a stripe, but a
message counts only by the digest of what was sent, and a shard only if every byte of it is right.
"""

import struct
from collections import defaultdict
from collections.abc import Iterable, Iterator
from itertools import combinations
from typing import NamedTuple

import msgspec
import numpy as np
import xxhash

from checks.promises.record import digest
from cubelake import sealed
from cubelake.sealed.zones import zones_of

SUFFIX = ".shard"
PREFIX = struct.Struct("<8sIIQ")
BLOCK = 64 << 10
APRON_ALIGNMENT = 4096
SLOT_POSITIONS = 1 << 13


class Header(msgspec.Struct):
    index: int
    data_shards: int
    parity_shards: int
    length: int
    mark: int
    volumes: list[int]


class Shard(NamedTuple):
    header: Header
    head: bytes
    start: int  # of its bytes, in the file
    body: bytes
    rest: bytes  # after its checksums: nothing, or zeros, its apron and that one's checksum


class Stripe(NamedTuple):
    volumes: dict[int, int]  # the one that each message was sealed from, by its digest
    shards: list[bytes]  # as they should be
    aprons: list[int]  # the bytes of the body that each repeats


class Kept(NamedTuple):
    """A stripe that can still be read."""

    volumes: dict[int, int]
    copies: int  # that would survive the loss of as many disks
    disks: list[str]  # with any shard of it
    wrong_aprons: list[str]  # those of them whose file goes on with anything but its apron


def shard_in(content: bytes) -> Shard | None:
    """None unless it passes all its own checksums."""
    _, info_length, head_length, checksum = PREFIX.unpack_from(content.ljust(PREFIX.size))
    start = PREFIX.size + info_length + head_length
    if xxhash.xxh3_64_intdigest(content[PREFIX.size : start]) != checksum:
        return None
    header = msgspec.msgpack.decode(content[PREFIX.size :][:info_length], type=Header)
    body, seed = content[start : start + header.length], header.mark + (header.index << 40)
    sums = b"".join(
        xxhash.xxh3_64_digest(body[at : at + BLOCK], (seed + at // BLOCK) % 2**64)
        for at in range(0, header.length, BLOCK)
    )
    if not content.startswith(sums, sums_at := start + header.length):
        return None
    head, rest = content[start - head_length : start], content[sums_at + len(sums) :]
    return Shard(header, head, start, body, rest)


class Stripes:
    """Remembers what it has decoded."""

    def __init__(self) -> None:
        self._known: dict[tuple[int, int, int, tuple[int, ...]], Stripe] = {}

    def kept(self, shards: Iterable[tuple[str, Shard]]) -> Iterator[Kept]:
        """From each shard and its disk."""
        alike = defaultdict(list)
        for disk, shard in shards:
            own = shard.header
            key = own.mark, own.data_shards, own.parity_shards, tuple(own.volumes)
            alike[key].append((disk, shard))
        for key, found in alike.items():
            if stripe := self._known.get(key) or _decode([shard for _, shard in found]):
                self._known[key] = stripe
                right = {
                    (d, s.header.index) for d, s in found if s.body == stripe.shards[s.header.index]
                }
                if copies := _copies(right, needed=key[1]):
                    wrong = [disk for disk, shard in found if not _is_apron_right(shard, stripe)]
                    yield Kept(stripe.volumes, copies, sorted({disk for disk, _ in found}), wrong)


def _is_apron_right(shard: Shard, stripe: Stripe) -> bool:
    """It has none, or just the body's next bytes as far as its last chunk needs them."""
    header, blocks = shard.header, -(-shard.header.length // BLOCK)
    following = b"".join(stripe.shards[header.index + 1 : header.data_shards])
    apron = following[: stripe.aprons[header.index]]
    gap = bytes(-(shard.start + header.length + 8 * blocks) % APRON_ALIGNMENT)
    checksum = xxhash.xxh3_64_digest(apron, (header.mark + (header.index << 40) + blocks) % 2**64)
    return not shard.rest or (bool(apron) and shard.rest == gap + apron + checksum)


def _copies(right: set[tuple[str, int]], needed: int) -> int:
    """The fewest disks whose loss leaves too few shards."""
    disks = sorted({disk for disk, _ in right})
    for count in range(len(disks)):
        for lost in combinations(disks, count):
            if len({index for disk, index in right if disk not in lost}) < needed:
                return count
    return len(disks)


def _decode(shards: list[Shard]) -> Stripe | None:
    header, bodies = shards[0].header, {shard.header.index: shard.body for shard in shards}
    if len(bodies) < header.data_shards:
        return None
    code = sealed.Code(header.data_shards, header.parity_shards)
    data = [bytes(code.rebuild(bodies, index)) for index in range(code.data)]
    body, form = b"".join(data), sealed.Sealed(shards[0].head)

    def fetch(wants: np.ndarray) -> bytes:
        return b"".join(body[start : start + length] for _, start, length, _ in wants.tolist())

    volumes: dict[int, int] = {}
    for piece in form.slices(1):
        volume = header.volumes[piece[2] // SLOT_POSITIONS]
        for part in sealed.run(sealed.messages({1: form}, piece[None]), fetch).parts:
            volumes |= {digest(bytes(message)): volume for message in part.buffers}
    aprons = zones_of(shards[0].head, header.length, code.data).aprons + [0] * (code.spare + 1)
    return Stripe(volumes, [*data, *map(bytes, code.parity(data))], aprons)
