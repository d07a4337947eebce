"""Gives out the addresses of stores, and serves their keys.

Some readers take any error status for a chunk of fill. Only a body that cannot be decompressed
makes them all fail, so that is what a chunk gets if it cannot be read. See journal/zarr.md.
"""

import logging
from typing import Any
from urllib.parse import quote

import msgspec
from aiohttp import web

from cubelake.errors import CubelakeError, NotFound
from cubelake.frontends.conversion.converter import CONVERTER
from cubelake.frontends.conversion.orders import Order
from cubelake.frontends.delivery import caller
from cubelake.frontends.zarr.tickets import Described, KeyOrder, Pinned, Ticket, seal, unseal
from cubelake.gateway.http.common import (
    GATEWAY,
    LOGGED_CHARACTERS,
    authorize,
    identify,
    note_failure,
    read_body,
    refusal,
    reply,
)
from cubelake.protocol.api import Query
from cubelake.protocol.zarr import ZARR_PATH, StoreAddress, StoreOrder
from cubelake.security import tokens

log = logging.getLogger(__name__)
routes = web.RouteTableDef()
METADATA = (".zmetadata", ".zgroup", ".zattrs", ".zarray", "zarr.json", "")
HEADERS = {
    "Access-Control-Allow-Origin": "*",  # The address is all the proof, and no cookie is.
    "Access-Control-Expose-Headers": "X-Error, X-Request-Id",
    "Cache-Control": "no-store",
    "X-Content-Type-Options": "nosniff",
}


@routes.post(ZARR_PATH)
async def give_address(request: web.Request) -> web.Response:
    authorize(request, "read")
    asked = KeyOrder(Pinned(await read_body(request, StoreOrder)))
    store = msgspec.json.decode(await _from_worker(request, *caller(request), asked), type=Pinned)
    return reply(address_of(request, store))


async def describe_store(request: web.Request, keys: dict[str, Any]) -> Described:
    asked = KeyOrder(Pinned(StoreOrder(Query(keys))), describes=True)
    return msgspec.json.decode(await _from_worker(request, *caller(request), asked), type=Described)


def address_of(request: web.Request, store: Pinned) -> StoreAddress:
    """It reads with the caller's rights."""
    gateway, keys = request.app[GATEWAY], store.order.query.request
    reader = identify(request, caller(request)[1]).for_reading(gateway.nodes.now())
    secret = gateway.credentials.secret
    path = f"{ZARR_PATH}/{seal(secret, Ticket(tokens.sign(secret, reader), store))}"
    assert isinstance(keys, dict)
    return StoreAddress(path, keys.get("as_of"), reader.expires)


@routes.get(ZARR_PATH + "/{ticket}/{key:.*}")
async def read_key(request: web.Request) -> web.Response:
    key = request.match_info["key"]
    try:
        return web.Response(body=await _content(request, key), headers=HEADERS)
    except CubelakeError as error:
        failure = error
    except Exception:
        log.exception("a key of a store failed")
        failure = CubelakeError("the gateway failed, and its log says why")
    if key.rpartition("/")[2] in METADATA:
        (response := refusal(failure)).headers.update(HEADERS)
        return response
    note_failure(failure)
    reason = f"{failure.code}: {failure}"
    headers = HEADERS | {"X-Error": quote(reason[:LOGGED_CHARACTERS], " :,=/`'", errors="replace")}
    return web.Response(text=f"this chunk cannot be read. {reason}", headers=headers)


async def _content(request: web.Request, key: str) -> bytes:
    gateway = request.app[GATEWAY]
    sealed, _, only = request.match_info["ticket"].partition(".")
    ticket = unseal(gateway.credentials.secret, sealed)
    await gateway.access.catch_up()  # A worker answers from memory what needs no field.
    subject = identify(request, ticket.token).subject
    asked = KeyOrder(ticket.store, key, only)
    if content := await _from_worker(request, subject, ticket.token, asked):
        return content
    raise NotFound(f"the store has no key {key[:80]!r}")


async def _from_worker(request: web.Request, subject: str, token: str, asked: KeyOrder) -> bytes:
    converter, order = request.app[CONVERTER], Order(token, "zarr", msgspec.json.encode(asked))
    with converter.admitting(subject, order):
        return (await converter.convert(subject, order)).content
