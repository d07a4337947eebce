"""What a call is, and who may make one."""

import struct
from collections.abc import Sequence
from dataclasses import dataclass, field
from functools import cache
from typing import Any, Generic, TypeVar, get_args

import msgspec

from cubelake.config import LakeConfig
from cubelake.model.arrays import Buffer
from cubelake.protocol.formats import FORMAT
from cubelake.security.keys import Keys, derive, load_keys, process_key, storage_key
from cubelake.security.sessions import Tls
from cubelake.security.tls import TlsFiles

R = TypeVar("R")
ADDRESSED = 0  # No format has this number.
ADDRESS = struct.Struct("<BH")  # that, and the length of the name that follows


class Call(msgspec.Struct, Generic[R], tag=True, forbid_unknown_fields=True, omit_defaults=True):
    """Subclass `Call[ReplyType]`. The class name is the method."""

    @property
    def suits_a_crew(self) -> bool:
        """Whether it mostly needs no event loop at its node: see crew_server.py."""
        return False

    @property
    def takes_sections(self) -> bool:
        """Whether its caller can use a reply's body in several buffers: see spreading.py."""
        return False


def encode_call(call: Call[Any], address: bytes = b"") -> bytes:
    """Puts the format first, as a bare number, where a process of any release looks for it."""
    return b"%b%c%b" % (address, FORMAT, msgspec.msgpack.encode(call))


def encode_address(addressee: str) -> bytes:
    """Goes before a call on a connection that several addressees share."""
    name = addressee.encode()
    return ADDRESS.pack(ADDRESSED, len(name)) + name


def split_address(head: memoryview) -> tuple[str, memoryview]:
    """The addressee, which is empty if the call names none, and the call."""
    if head[0] != ADDRESSED:
        return "", head
    end = ADDRESS.size + ADDRESS.unpack_from(head)[1]
    return str(head[ADDRESS.size : end], "utf-8"), head[end:]


@cache
def reply_decoder(kind: type[Call[Any]]) -> "msgspec.msgpack.Decoder[Any]":
    (reply_type,) = get_args(kind.__orig_bases__[0])  # type: ignore[attr-defined]
    return msgspec.msgpack.Decoder(reply_type)


@dataclass(slots=True)
class Reply(Generic[R]):
    """A value with bulk bytes. A handler gives any number of buffers. The caller gets one, unless
    its peer spreads long replies.
    """

    value: R
    buffers: Sequence[Buffer] = ()
    held: float = 0.0  # seconds for which it waited for the others of its bundle

    @property
    def body(self) -> memoryview:
        return memoryview(self.buffers[0] if self.buffers else b"")


@dataclass(frozen=True)
class Credentials:
    """An addressee is a process's name. At a node it may be two words: see node/calls.py."""

    secret: bytes  # empty in a process that has only `keys`
    tls: Tls | None = None
    storage_site: str | None = None  # of a node
    keys: Keys = field(default_factory=dict)

    def __repr__(self) -> str:
        return "Credentials(...)"

    @classmethod
    def of(cls, config: LakeConfig, name: str) -> "Credentials":
        site, role, _ = config.locate(name)
        keys = {} if role == "gateway" else load_keys(config, name)
        return cls(
            b"" if keys else config.secret(),
            Tls(TlsFiles.of(config.tls.folder, name)) if config.tls else None,
            site if role == "node" else None,
            keys,
        )

    def greeting(self, addressee: str) -> bytes:
        """Names the server too, so that one process is never counted as another."""
        return self.storage_greeting(addressee) or self.full_greeting(addressee) or b""

    def storage_greeting(self, addressee: str) -> bytes | None:
        """With which one node calls another's disk."""
        key = self.storage_site and self._key(storage_key(self.storage_site))
        return derive(key, addressee) if key and " " in addressee else None

    def full_greeting(self, addressee: str) -> bytes | None:
        """With which a process may make every call."""
        name, _, serial = addressee.partition(" ")
        key = self._key(process_key(name))
        return derive(key, serial) if key and serial else key

    def _key(self, label: str) -> bytes | None:
        return derive(self.secret, label) if self.secret else self.keys.get(label)
