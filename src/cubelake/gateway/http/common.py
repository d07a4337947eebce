"""What every route does: know the caller, read JSON, write JSON."""

import asyncio
import contextlib
from contextvars import ContextVar
from typing import TypeVar
from urllib.parse import unquote

import msgspec
from aiohttp import web
from aiohttp.typedefs import Handler

from cubelake.errors import BadRequest, CubelakeError, TooLarge, Unauthorized, Unavailable
from cubelake.gateway.assembly import Gateway
from cubelake.gateway.http.anonymous import AnonymousConnections
from cubelake.gateway.http.bodies import decode_json
from cubelake.gateway.reading.arrival import Arrival, arrival
from cubelake.gateway.timing import lap
from cubelake.protocol.operations import MOVE_PATH, RESUME_PATH
from cubelake.scheduling.compute_pool import analyst
from cubelake.security import tokens
from cubelake.security.tokens import Identity, Role
from cubelake.transport.encrypted import Encrypted

T = TypeVar("T")
GATEWAY = web.AppKey("gateway", Gateway)
ANONYMOUS = web.AppKey("anonymous", AnonymousConnections)
MOST_JSON_BYTES = 64 << 20
MOST_JSON_MARKS = 3_500_000  # a vertex has three
MOST_JSON_MEMBERS = 1_000_000  # a station in GeoJSON has six or more
MOST_ORDER_BYTES = 64 << 10  # of any body but a request for data
BODY_WAIT = 60.0
NO_LIMIT = contextlib.nullcontext()
LOGGED_CHARACTERS = 300
NO_TOKEN = "send a token, as `Authorization: Bearer TOKEN`"
# An operator needs these most when a gateway cannot catch up, so they wait only briefly for that.
FOR_REPAIRS = {"/v1/status", "/metrics", "/v1/sites", "/v1/admin/reload", MOVE_PATH, RESUME_PATH}
REPAIRS_WAIT = 1.0
READS = {"/v1/extract", "/v1/download", "/v1/keys", "/v1/cost"}  # which take a snapshot
facts: ContextVar[dict[str, object]] = ContextVar("facts")
_behind: ContextVar[str | None] = ContextVar("behind")  # why this gateway could not catch up
_caller: ContextVar[tuple[str, Identity] | None] = ContextVar("caller")  # and their token


def note(**more: object) -> None:
    """Adds to this request's line in the log."""
    facts.get().update(more)


def note_failure(error: CubelakeError) -> None:
    note(outcome=error.code, error=str(error)[:LOGGED_CHARACTERS])


@web.middleware
async def catch_up_first(request: web.Request, handler: Handler) -> web.StreamResponse:
    """Comes before every route, so that the routes can check a token without waiting.

    A read goes ahead meanwhile, and must pass `vouch` before it sends anything.
    """
    _behind.set(None)
    _caller.set(None)
    if "Authorization" not in request.headers:
        return await handler(request)
    gateway, is_read = request.app[GATEWAY], request.raw_path in READS
    arrival.set(arrived := Arrival(gateway.catalog, gateway.judge.known) if is_read else None)
    try:
        try:
            await _catch_up(gateway, request.path, arrived)
        except (Unavailable, TimeoutError) as error:
            _behind.set(str(error) or "the site's catalog does not answer")
        if not (arrived and arrived.round):
            lap("freshness")
        return await handler(request)
    except CubelakeError:
        if not (arrived and arrived.round):
            raise
        if _caller.get():  # A refusal tells of the data too, so it waits as an answer does.
            await vouch(request)
            raise
        await arrived.until_caught_up()  # The token was refused, but the round may readmit it.
        return await handler(request)
    finally:
        if arrived:
            arrived.close()


async def _catch_up(gateway: Gateway, path: str, arrived: Arrival | None) -> None:
    catalog = gateway.catalog
    if path in FOR_REPAIRS:
        async with asyncio.timeout(REPAIRS_WAIT):
            await gateway.access.catch_up()
        return
    gateway.isolation.require_over()  # Its client should go elsewhere, and not wait.
    if arrived and catalog.view.maintenance.stage == "over":
        arrived.round = catalog.catch_up_meanwhile()
    if arrived and arrived.round:
        return
    await gateway.access.catch_up()
    if not path.startswith("/v1/admin/"):
        await gateway.closer.require_serving()
    if arrived:
        arrived.caught_up = catalog.view


async def vouch(request: web.Request) -> None:
    """Raises unless the round that a read went ahead of has shown that its token holds."""
    if (arrived := arrival.get()) and arrived.round:
        await arrived.until_caught_up()
        await confirm(request)
        await request.app[GATEWAY].closer.require_serving()


def is_behind() -> bool:
    """Whether this request has already waited for the catalog in vain."""
    return bool(_behind.get())


def welcome(request: web.Request) -> None:
    """The caller has shown a token or a key, so its connection may stay."""
    transport = request.transport
    request.app[ANONYMOUS].admit(
        transport if isinstance(transport, Encrypted) else request.protocol
    )


def identify(request: web.Request, token: str | None) -> Identity:
    if token is None:
        raise Unauthorized(NO_TOKEN)
    identity = request.app[GATEWAY].access.identify(token)
    welcome(request)
    if (behind := _behind.get()) and request.path not in FOR_REPAIRS:
        raise Unavailable(behind)
    _caller.set((token, identity))
    analyst.set(identity.subject)
    note(subject=identity.subject, token_id=identity.id)
    return identity


async def confirm(request: web.Request) -> None:
    """Checks the caller again, before a call that has waited for something acts."""
    if caller := _caller.get():
        await request.app[GATEWAY].access.confirm(*caller)


def bearer_token(request: web.Request) -> str:
    scheme, _, token = request.headers.get("Authorization", "").partition(" ")
    if scheme.lower() != "bearer":
        raise Unauthorized(NO_TOKEN)
    return token.strip()


def authorize(request: web.Request, role: Role) -> Identity:
    identity = identify(request, bearer_token(request))
    tokens.require(identity, role, request.app[GATEWAY].site_name)
    return identity.acting_as(role)


async def read_bytes(request: web.Request, most_bytes: int) -> bytearray:
    body, declared = bytearray(), request.content_length or 0
    members = marks = 0
    content = request.content
    try:
        async with NO_LIMIT if content.is_eof() else asyncio.timeout(BODY_WAIT):
            while max(declared, len(body)) <= most_bytes and not content.at_eof():
                body += (chunk := await content.readany())
                members += chunk.count(b":")
                marks += len(chunk) - len(chunk.translate(None, b",:[{\\"))
    except (TimeoutError, web.RequestPayloadError):
        raise BadRequest(f"the body did not arrive whole within {BODY_WAIT:g} s") from None
    if max(declared, len(body)) > most_bytes:
        raise TooLarge(f"the body is over the limit of {most_bytes:,} bytes")
    # Three bytes of JSON can take 70 once decoded. An escape may be a mark in a request's text.
    if members > MOST_JSON_MEMBERS:
        raise TooLarge(f"the body is over the limit of {MOST_JSON_MEMBERS:,} object members")
    if marks > MOST_JSON_MARKS:
        raise TooLarge(f"the body is over the limit of {MOST_JSON_MARKS:,} items")
    if not ((arrived := arrival.get()) and arrived.round):  # Otherwise `vouch` is yet to come.
        await confirm(request)
    return body


async def read_body(request: web.Request, kind: type[T], most_bytes: int = MOST_ORDER_BYTES) -> T:
    return decode_json(await read_bytes(request, most_bytes), kind)


def read_query(request: web.Request, kind: type[T]) -> T:
    """`set` may repeat."""
    # aiohttp would replace bytes that are not UTF-8, and so spell different names alike.
    unquote(request.rel_url.raw_query_string, errors="surrogateescape").encode()
    members: dict[str, object] = dict(request.query)
    if "set" in members:
        members["set"] = request.query.getall("set")
    try:
        return msgspec.convert(members, kind, strict=False)
    except msgspec.ValidationError as error:
        raise BadRequest(f"bad query parameters: {error}") from error


def reply(value: object, status: int = 200) -> web.Response:
    body = msgspec.json.encode(value)
    return web.Response(body=body, status=status, content_type="application/json")


def refusal(error: CubelakeError) -> web.Response:
    note_failure(error)
    response = reply(error.to_problem(), error.status)
    if isinstance(error, Unauthorized):
        response.headers["WWW-Authenticate"] = "Bearer"
    if error.retry_after is not None:
        response.headers["Retry-After"] = str(max(1, round(error.retry_after)))
    return response
