"""Decodes requests' bodies. A child process may do it, so this imports nothing of the server."""

from typing import TypeVar

import msgspec

from cubelake.errors import BadRequest
from cubelake.protocol.api import Query
from cubelake.query import Request, parse_request
from cubelake.scheduling.effort import charge

T = TypeVar("T")
A_BYTE = 0.4  # the effort of decoding one, and of reading the vertices that it spells


def decode_json(body: bytearray, kind: type[T]) -> T:
    charge(A_BYTE * len(body))
    try:
        return msgspec.json.decode(body, type=kind)
    except (msgspec.MsgspecError, UnicodeDecodeError, RecursionError) as error:
        raise BadRequest(f"the body is not the JSON expected: {error}") from error


def parse_query(body: bytearray) -> tuple[Request, bool]:
    """The request, and whether a partial answer will do."""
    query = decode_json(body, Query)
    return parse_request(query.request), query.partial
