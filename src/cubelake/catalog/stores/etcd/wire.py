"""The JSON that etcd's gateway speaks, and how the log and its checkpoint lie in its keys.

In the JSON, bytes are in base64, 64-bit numbers are text, and zeros are left out.
Stored numbers are big-endian, so etcd's byte order is their order, in keys and in values.

    head, shown            generation, index (`shown` is the last committed entry)
    checkpoint             upload, size
    origin                 the upload that began this generation
    entry/INDEX PIECE      the entry's tag and length, then its bytes, cut into pieces
    chunk/UPLOAD NUMBER    the bytes of a checkpoint
    upload/UPLOAD          rewritten with every chunk, until the upload becomes the checkpoint

An UPLOAD is a generation, an index and a random tag.
"""

import re
import struct
from typing import Any, Literal

import msgspec
import xxhash

from cubelake.errors import Unavailable

Json = dict[str, Any]
FORMAT_VERSION = 1
ALL_VERSIONS = b"cubelake/"
ROOT = ALL_VERSIONS + b"%d/" % FORMAT_VERSION
HEAD = ROOT + b"head"
COMMITTED = ROOT + b"shown"
CHECKPOINT = ROOT + b"checkpoint"
ORIGIN = ROOT + b"origin"
ENTRIES = ROOT + b"entry/"
CHUNKS = ROOT + b"chunk/"
UPLOADS = ROOT + b"upload/"

TAG_BYTES = 8
PIECE_BYTES = 16 << 10  # a range is limited in keys, so small pieces bound a page's bytes
CHUNK_BYTES = 512 << 10  # small enough for commits to slip in between chunks
CHECKSUM_BYTES = 8
REPLY_BYTES = 3 << 20  # the JSON gateway of some releases relays at most 4 MiB
PIECES_A_CALL = REPLY_BYTES // PIECE_BYTES
CHUNKS_A_CALL = REPLY_BYTES // CHUNK_BYTES

POSITION = struct.Struct(">QQ")
ENTRY_HEADER = struct.Struct(f">{TAG_BYTES}sI")
CHECKPOINT_RECORD = struct.Struct(f">{POSITION.size + TAG_BYTES}sQ")


class Header(msgspec.Struct):
    cluster_id: int = 0
    member_id: int = 0
    revision: int = 0


class EtcdReply(msgspec.Struct):
    header: Header = msgspec.field(default_factory=Header)
    repeated: bool = False  # set by the client: another copy of the request may have run


class Pair(msgspec.Struct):
    key: bytes
    value: bytes = b""
    mod_revision: int = 0


class RangeReply(EtcdReply):
    kvs: list[Pair] = []
    more: bool = False


class OperationReply(msgspec.Struct):
    response_range: RangeReply | None = None


class TxnReply(EtcdReply):
    succeeded: bool = False
    responses: list[OperationReply] = []

    @property
    def ranges(self) -> list[list[Pair]]:
        """What each `get` of the branch taken found."""
        return [r.response_range.kvs for r in self.responses if r.response_range is not None]


class TokenReply(EtcdReply):
    token: str = ""


class ErrorReply(msgspec.Struct):
    code: int = 0
    message: str = ""


def prefix_end(prefix: bytes) -> bytes:
    """The first key after all that start with `prefix`."""
    stem = prefix.rstrip(b"\xff")
    return stem[:-1] + bytes([stem[-1] + 1])


def get(key: bytes, end: bytes = b"", limit: int = 0) -> Json:
    return {"request_range": {"key": key, "range_end": end, "limit": limit}}


def put(key: bytes, value: bytes) -> Json:
    return {"request_put": {"key": key, "value": value}}


def delete(key: bytes, end: bytes = b"") -> Json:
    return {"request_delete_range": {"key": key, "range_end": end}}


def value_is(key: bytes, relation: Literal["EQUAL", "LESS", "GREATER"], value: bytes) -> Json:
    """False if the key does not exist."""
    return {"key": key, "target": "VALUE", "result": relation, "value": value}


def changed_at(key: bytes, revision: int) -> Json:
    """Revision 0 stands for a key that does not exist."""
    return {"key": key, "target": "MOD", "result": "EQUAL", "mod_revision": revision}


def exists(key: bytes) -> Json:
    return {"key": key, "target": "VERSION", "result": "GREATER", "version": 0}


def txn(guards: list[Json], then: list[Json], otherwise: list[Json] | None = None) -> Json:
    return {"compare": guards, "success": then, "failure": otherwise or []}


def logged_read(*gets: Json) -> Json:
    """A read that takes its turn in the Raft log, because its untaken branch writes.

    etcd's own linearizable reads skip the log, and some releases answer them
    stale after a pause. A delete, unlike a put, is also admitted when etcd is full.
    """
    return txn([], list(gets), [delete(b"never")])


def other_version(key: bytes) -> int | None:
    """The format that the key belongs to, if that is not this release's."""
    found = re.match(ALL_VERSIONS + rb"(\d+)/", key)
    return int(found[1]) if found and not key.startswith(ROOT) else None


def entry_key(index: int, piece: int = 0) -> bytes:
    return ENTRIES + struct.pack(">QH", index, piece)


def chunk_key(upload: bytes, number: int) -> bytes:
    return CHUNKS + upload + struct.pack(">I", number)


def with_checksum(key: bytes, content: bytes) -> bytes:
    """Append a checksum, since etcd's database file has none for its values."""
    return content + xxhash.xxh3_64_digest(content, xxhash.xxh3_64_intdigest(key))


def is_intact(pair: Pair) -> bool:
    return with_checksum(pair.key, pair.value[:-CHECKSUM_BYTES]) == pair.value


def verified(pair: Pair) -> bytes:
    if not is_intact(pair):
        raise Unavailable(f"an etcd member holds damaged bytes under {pair.key!r}")
    return pair.value[:-CHECKSUM_BYTES]


def put_checked(key: bytes, content: bytes) -> Json:
    return put(key, with_checksum(key, content))


def put_entry(index: int, tag: bytes, entry: bytes) -> list[Json]:
    framed = ENTRY_HEADER.pack(tag, len(entry)) + entry
    return [
        put_checked(entry_key(index, piece), framed[at : at + PIECE_BYTES])
        for piece, at in enumerate(range(0, len(framed), PIECE_BYTES))
    ]


def join_entries(first: int, pieces: list[Pair]) -> list[bytes]:
    """The whole entries that the pieces hold, consecutive from index `first`."""
    entries: list[bytes] = []
    parts: list[bytes] = []
    for pair in pieces:
        if pair.key != entry_key(first + len(entries), len(parts)):
            break
        parts.append(pair.value[:-CHECKSUM_BYTES])
        _, length = ENTRY_HEADER.unpack_from(parts[0])
        if len(parts) * PIECE_BYTES >= ENTRY_HEADER.size + length:
            entries.append(b"".join(parts)[ENTRY_HEADER.size :])
            parts = []
    return entries
