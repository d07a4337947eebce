"""Records as the bytes of a log entry."""

import zlib
from collections.abc import Iterable, Sequence

import msgspec

from cubelake.catalog import records as r
from cubelake.errors import CubelakeError
from cubelake.protocol.formats import FIRST_FORMAT, FORMAT
from cubelake.runtime import runtime

RANDOM_BYTES = 12  # that make each entry unique. Its label follows them.
_decode = msgspec.msgpack.Decoder(tuple[bytes, list[r.AnyRecord]]).decode
_split = msgspec.msgpack.Decoder(tuple[bytes, list[msgspec.Raw]]).decode


def compress(plain: bytes) -> bytes:
    """A version byte, then zlib's output, whose checksum guards the content."""
    return bytes([FORMAT]) + zlib.compress(plain, 1)


def decompress(stored: bytes) -> bytes:
    if not FIRST_FORMAT <= stored[0] <= FORMAT:
        raise CubelakeError(
            f"the catalog has format {stored[0]}; this release reads up to {FORMAT}"
        )
    return zlib.decompress(memoryview(stored)[1:])


def encode_entry(records: Iterable[r.Record], label: bytes = b"") -> bytes:
    """The label has no effect on the catalog. It lets proposers find their records."""
    return _encode(label, list(records))


def join_entries(entries: Sequence[bytes]) -> bytes:
    """Returns one entry with the records and labels of all, in their order."""
    if len(entries) == 1:
        return entries[0]
    parts = [_split(decompress(entry)) for entry in entries]
    labels = [head[RANDOM_BYTES:] for head, _ in parts]
    assert all(labels), "later labels would point at the wrong records"
    records = [record for _, own in parts for record in own]
    return _encode(b"".join(labels), records)


def label_of(entry: bytes) -> bytes:
    return _split(decompress(entry))[0][RANDOM_BYTES:]


def _encode(label: bytes, records: object) -> bytes:
    head = runtime().random.randbytes(RANDOM_BYTES) + label
    return compress(msgspec.msgpack.encode((head, records)))


def decode_entry(entry: bytes) -> list[r.AnyRecord]:
    try:
        return _decode(decompress(entry))[1]
    except msgspec.ValidationError as error:
        raise CubelakeError(f"the catalog has a record that this release lacks: {error}") from error
