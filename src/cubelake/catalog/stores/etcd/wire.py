"""The JSON that etcd's gateway speaks: bytes in base64, 64-bit numbers as text, zeros left out."""

from typing import Any, Literal

import msgspec

Json = dict[str, Any]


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
