"""Records as the bytes of a log entry."""

import zlib
from collections.abc import Iterable

import msgspec

from cubelake.catalog import records as r
from cubelake.catalog.older_formats import as_written_in
from cubelake.errors import CubelakeError
from cubelake.protocol.formats import FIRST_FORMAT, NEWEST_FORMAT
from cubelake.runtime import runtime

_decode = msgspec.msgpack.Decoder(tuple[bytes, list[r.AnyRecord]]).decode


def compress(plain: bytes, version: int) -> bytes:
    """A version byte, then zlib's output, whose checksum guards the content."""
    return bytes([version]) + zlib.compress(plain, 1)


def decompress(stored: bytes) -> bytes:
    if not FIRST_FORMAT <= stored[0] <= NEWEST_FORMAT:
        raise CubelakeError(
            f"the catalog has format {stored[0]}; this release reads up to {NEWEST_FORMAT}"
        )
    return zlib.decompress(memoryview(stored)[1:])


def encode_entry(records: Iterable[r.Record], version: int = NEWEST_FORMAT) -> bytes:
    """Random bytes make each entry unique, so a proposer that lost its reply can find it."""
    records = list(records)
    version = max([version, *(one.format for one in records if isinstance(one, r.Upgrade))])
    plain = runtime().random.randbytes(12), as_written_in(version, records)
    return compress(msgspec.msgpack.encode(plain), version)


def decode_entry(entry: bytes) -> list[r.AnyRecord]:
    try:
        return _decode(decompress(entry))[1]
    except msgspec.ValidationError as error:
        raise CubelakeError(f"the catalog has a record that this release lacks: {error}") from error
