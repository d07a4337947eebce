"""Records as the bytes of a log entry, and the format that each of them needs."""

import zlib
from collections.abc import Iterable
from typing import Any

import msgspec

from cubelake.catalog import records as r
from cubelake.errors import CubelakeError
from cubelake.model.field import GridSpec, Variable
from cubelake.protocol.formats import NEWEST_FORMAT, OLDEST_FORMAT
from cubelake.runtime import runtime

# How many fields each type has in format 1, whose readers pass over any more without a word.
FIELDS_IN_FORMAT_1: dict[type, int] = {
    r.Anchor: 1,
    r.Define: 2,
    r.Open: 3,
    r.Close: 1,
    r.Place: 3,
    r.Drop: 1,
    r.Append: 5,
    r.Lengthen: 4,
    r.StagePart: 7,
    r.Commit: 4,
    r.Abandon: 2,
    r.Expire: 1,
    r.MoveCursor: 3,
    r.Drain: 2,
    r.Revoke: 1,
    Variable: 7,
    GridSpec: 4,
}
_decode = msgspec.msgpack.Decoder(tuple[bytes, list[r.AnyRecord]]).decode


def fits_format_1(value: Any) -> bool:
    """Whether a reader of format 1 would miss nothing: no later type, and no later field set."""
    if isinstance(value, list | tuple):
        return all(map(fits_format_1, value))
    if not isinstance(value, msgspec.Struct):
        return True
    known = FIELDS_IN_FORMAT_1.get(type(value))
    if known is None:
        return False
    fields = msgspec.structs.astuple(value)
    return fits_format_1(fields[:known]) and (
        len(fields) == known or value == type(value)(*fields[:known])
    )


def compress(plain: bytes, version: int) -> bytes:
    """A version byte, then zlib's output, whose checksum guards the content."""
    return bytes([version]) + zlib.compress(plain, 1)


def decompress(stored: bytes) -> bytes:
    if not OLDEST_FORMAT <= stored[0] <= NEWEST_FORMAT:
        raise CubelakeError(
            f"the catalog has format {stored[0]}; this release reads up to {NEWEST_FORMAT}"
        )
    return zlib.decompress(memoryview(stored)[1:])


def encode_entry(records: Iterable[r.Record], version: int = NEWEST_FORMAT) -> bytes:
    """Random bytes make each entry unique, so a proposer that lost its reply can find it."""
    records = list(records)
    version = max([version, *(one.format for one in records if isinstance(one, r.Upgrade))])
    return compress(msgspec.msgpack.encode((runtime().random.randbytes(12), records)), version)


def decode_entry(entry: bytes) -> list[r.AnyRecord]:
    try:
        return _decode(decompress(entry))[1]
    except msgspec.ValidationError as error:
        raise CubelakeError(f"the catalog has a record that this release lacks: {error}") from error
