"""What every route does: know the caller, read JSON, write JSON."""

from typing import TypeVar

import msgspec
from aiohttp import web

from cubelake.errors import BadRequest, CubelakeError, TooLarge, Unauthorized
from cubelake.gateway.assembly import Gateway
from cubelake.security import tokens
from cubelake.security.tokens import Identity, Role

T = TypeVar("T")
GATEWAY = web.AppKey("gateway", Gateway)
MOST_JSON_BYTES = 64 << 20


def authorize(request: web.Request, role: Role) -> Identity:
    gateway = request.app[GATEWAY]
    scheme, _, token = request.headers.get("Authorization", "").partition(" ")
    if scheme.lower() != "bearer":
        raise Unauthorized("send a token, as `Authorization: Bearer TOKEN`")
    identity = gateway.access.identify(token.strip())
    tokens.require(identity, role, gateway.site.name)
    return identity


async def read_body(request: web.Request, kind: type[T]) -> T:
    if (request.content_length or 0) > MOST_JSON_BYTES:
        raise TooLarge(f"a request may take {MOST_JSON_BYTES >> 20} MiB")
    try:
        return msgspec.json.decode(await request.read(), type=kind)
    except (msgspec.MsgspecError, UnicodeDecodeError, RecursionError) as error:
        raise BadRequest(f"the body is not the JSON expected: {error}") from error


def read_query(request: web.Request, kind: type[T]) -> T:
    """`set` may repeat."""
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
    response = reply(error.to_problem(), error.status)
    if error.retry_after is not None:
        response.headers["Retry-After"] = str(max(1, round(error.retry_after)))
    return response
