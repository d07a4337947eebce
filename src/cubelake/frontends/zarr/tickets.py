"""The part of a store's address that says what it holds, and on whose rights it is read.

It is encrypted, so its bearer can neither change the selection nor take out the token.
"""

import base64
import zlib
from typing import Any

import msgspec
from cryptography.fernet import Fernet, InvalidToken

from cubelake.errors import TooLarge, Unauthorized
from cubelake.protocol.zarr import StoreOrder
from cubelake.security.keys import derive

LONGEST_TICKET = 6000  # characters. Proxies refuse a line of over 8 kB.


class Pinned(msgspec.Struct, array_like=True):
    """A store as it was first laid out."""

    order: StoreOrder  # with its snapshot
    fingerprint: str = ""  # of the layout, once it is known


class Ticket(msgspec.Struct, array_like=True):
    token: str
    store: Pinned


class KeyOrder(msgspec.Struct, array_like=True):
    """For a worker. Without a key, the answer is the store as it is now pinned."""

    store: Pinned
    key: str | None = None
    only: str = ""  # the one variable that is to be shown
    describes: bool = False  # Then the answer is a Described.


class Described(msgspec.Struct):
    stores: dict[str, Pinned]  # by the shape of their chunks
    dimensions: dict[str, Any] = {}  # as STAC's datacube extension has them
    variables: dict[str, Any] = {}
    trouble: str = ""  # why it cannot be opened. Its addresses then give that error.


def seal(secret: bytes, ticket: Ticket) -> str:
    text = _cipher(secret).encrypt(zlib.compress(msgspec.json.encode(ticket))).decode().rstrip("=")
    if len(text) > LONGEST_TICKET:
        raise TooLarge("the request is too long for an address: use a box, or `lake.zarr`")
    return text


def unseal(secret: bytes, text: str) -> Ticket:
    try:
        packed = _cipher(secret).decrypt(text + "=" * (-len(text) % 4))
    except (InvalidToken, ValueError):
        raise Unauthorized("the store's address is damaged, or is of another lake") from None
    return msgspec.json.decode(zlib.decompress(packed), type=Ticket)


def _cipher(secret: bytes) -> Fernet:
    return Fernet(base64.urlsafe_b64encode(derive(secret, "zarr ticket")))
