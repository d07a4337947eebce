"""The changes that a catalog's log holds.

A record is proposed against some state and applied to a later one, so each carries
its preconditions. One whose preconditions fail changes nothing, on every gateway alike.
"""

import secrets
import zlib

import msgspec

from cubelake.errors import CubelakeError
from cubelake.model.field import GridSpec, Variable

FORMAT_VERSION = 1


class Record(msgspec.Struct, tag=True, array_like=True):
    pass


class Anchor(Record):
    """The checkpoint that began this generation is synced on nodes."""

    generation: int


class Define(Record):
    variables: list[Variable]
    grids: list[GridSpec]


class Open(Record):
    """Number a new volume, which only its writer appends to."""

    nodes: list[str]
    writer: str
    incarnation: int


class Close(Record):
    """No upload may refer to these volumes from now on."""

    volumes: list[int]


class Place(Record):
    volume: int
    before: int  # the volume's `placed`, as the proposer saw it
    nodes: list[str]


class Drop(Record):
    """Forget a closed volume that holds nothing readable."""

    volume: int


class Append(msgspec.Struct, array_like=True):
    """New steps for one stream."""

    stream: str
    after: int  # the stream's last sequence, as the proposer saw it
    moments: bytes
    expires: list[float]
    runs: bytes  # int64 rows: a variable, then a run as in runs.py, by variable and sequence


class Lengthen(Record):
    stream: str
    first: int
    last: int
    expires: float


class Stage(Record):
    """One writer's part of a step, saved and not yet visible."""

    step: str  # names the stream and moment
    part: int
    of: int
    digest: bytes
    fields: bytes  # int64 rows of (variable, volume, column, position, bytes)
    expires: float
    at: float


class Commit(Record):
    appends: list[Append]
    lengthen: list[Lengthen]
    sizes: dict[int, int]  # bytes of GRIB by volume
    completes: tuple[str, float] | None = None  # a staged step, and when it was begun


class Abandon(Record):
    step: str
    begun: float


class Expire(Record):
    """Expire every step that is due by a time which most of the site's clocks have passed."""

    now: float


class MoveCursor(Record):
    stream: str
    name: str
    sequence: int


class Drain(Record):
    node: str
    drain: bool


class Revoke(Record):
    """Tokens by id or subject, as gateway/access.py names them, and when each was revoked."""

    tokens: dict[str, float]


AnyRecord = (
    Anchor
    | Define
    | Open
    | Close
    | Place
    | Drop
    | Lengthen
    | Stage
    | Commit
    | Abandon
    | Expire
    | MoveCursor
    | Drain
    | Revoke
)
_decode = msgspec.msgpack.Decoder(tuple[bytes, list[AnyRecord]]).decode


def compress(plain: bytes) -> bytes:
    """A version byte, then zlib, whose checksum guards the rest."""
    return bytes([FORMAT_VERSION]) + zlib.compress(plain, 1)


def decompress(stored: bytes) -> bytes:
    if stored[0] != FORMAT_VERSION:
        raise CubelakeError(f"the catalog has version {stored[0]}, not {FORMAT_VERSION}")
    return zlib.decompress(memoryview(stored)[1:])


def encode_entry(records: list[Record]) -> bytes:
    """No two entries are equal, so a proposer that lost its reply can look for its own."""
    return compress(msgspec.msgpack.encode((secrets.token_bytes(12), records)))


def decode_entry(entry: bytes) -> list[AnyRecord]:
    return _decode(decompress(entry))[1]
