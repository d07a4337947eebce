"""What the front ends share over HTTP: knowing the caller, and sending a converted answer."""

import asyncio
import json
from pathlib import Path

import msgspec
from aiohttp import BasicAuth, web

from cubelake.errors import NotFound, Unauthorized
from cubelake.frontends.conversion.converter import CONVERTER
from cubelake.frontends.conversion.orders import MEDIA, Format, Order, Product
from cubelake.gateway.http.common import GATEWAY, MOST_JSON_BYTES, note, read_bytes
from cubelake.gateway.http.reads import body_turn

CHUNK = 256 << 10
MOST_HEADER_BYTES = 4000


def caller(request: web.Request) -> tuple[str, str]:
    """The subject and token. Each client has its own way to send one, and any role may read."""
    for credential in request.headers.get("Authorization", "").split(","):
        scheme, _, token = credential.strip().partition(" ")
        match scheme.lower():
            case "bearer":
                pass
            case "emailkey":
                token = token.rpartition(":")[2]
            case "basic":
                token = _password(credential.strip())
            case _:
                continue
        identity = request.app[GATEWAY].access.identify(token.strip())
        note(subject=identity.subject, token_id=identity.id)
        return identity.subject, token.strip()
    raise Unauthorized("send a token, as `Authorization: Bearer TOKEN`")


def _password(credential: str) -> str:
    try:
        return BasicAuth.decode(credential).password
    except ValueError:
        raise Unauthorized("the Basic credentials are malformed") from None


async def read_order(request: web.Request, subject: str, token: str, form: Format) -> Order:
    """The body is left for a worker to parse."""
    async with body_turn(request, subject):
        return Order(token, form, bytes(await read_bytes(request, MOST_JSON_BYTES)))


async def convert_and_send(request: web.Request, subject: str, order: Order) -> web.StreamResponse:
    converter = request.app[CONVERTER]
    with converter.admitting(subject, order):
        product = await converter.convert(subject, order)
        try:
            return await send(request, product)
        finally:
            converter.discard(product)


async def send(request: web.Request, product: Product) -> web.StreamResponse:
    response = web.StreamResponse(headers=_headers(product))
    response.content_length = product.size
    try:
        file = Path(product.path).open("rb")  # noqa: SIM115
    except FileNotFoundError:
        raise NotFound("the answer's file is gone: ask again") from None
    with file:
        await response.prepare(request)
        try:
            async with asyncio.timeout(request.app[GATEWAY].site.settings.request_deadline):
                for _ in range(0, 0 if request.method == "HEAD" else product.size, CHUNK):
                    await response.write(await asyncio.to_thread(file.read, CHUNK))
                await response.write_eof()
        except TimeoutError:
            if request.transport:  # Short of its Content-Length, the body is seen to be cut.
                request.transport.abort()
    return response


def _headers(product: Product) -> dict[str, str]:
    content_type, suffix = MEDIA[product.format]
    name = "cubelake-partial" if product.missing else "cubelake"
    headers = {
        "Content-Type": content_type,
        "Content-Disposition": f'attachment; filename="{name}{suffix}"',
        "Cache-Control": "no-store",
        "X-Content-Type-Options": "nosniff",
        "X-Partial": "true" if product.missing else "false",
        "X-Fields": str(product.fields),
        "X-Whole-Bytes": str(product.whole_bytes),
        "X-Site-Bytes": str(product.site_bytes),
        "X-Read-Bytes": str(product.read_bytes),
    }
    if product.missing:  # GRIB has no place of its own for them.
        listed = json.dumps(msgspec.to_builtins(product.missing))
        headers["X-Missing"] = listed if len(listed) <= MOST_HEADER_BYTES else '"too many to list"'
    return headers
