"""What the front ends share over HTTP: knowing the caller, and sending a converted answer."""

import asyncio
import contextlib
import json
import secrets
import zlib
from collections.abc import Iterator
from pathlib import Path
from urllib.parse import quote

import msgspec
from aiohttp import BasicAuth, web
from cachetools import TTLCache

from cubelake.errors import NotFound, Unauthorized, Unavailable
from cubelake.frontends.conversion.converter import CONVERTER
from cubelake.frontends.conversion.orders import MEDIA, Format, Order, Product, checked_chunks
from cubelake.gateway.http.common import (
    GATEWAY,
    MOST_JSON_BYTES,
    authorize,
    identify,
    read_bytes,
    read_query,
)
from cubelake.gateway.http.reads import body_turn
from cubelake.security.tokens import Projects

MOST_HEADER_BYTES = 4000
COMPRESSED = ("csv", "wide-csv", "netcdf")
MOST_COMPRESSED = 64 << 20  # bytes. Compressing more takes seconds, which a fast link would not.
MISSING_PATH = "/v1/missing"
MOST_KEPT_BYTES = 64 << 20  # compressed

routes = web.RouteTableDef()


def caller(request: web.Request) -> tuple[str, str]:
    """The subject and token. Any role may read."""
    token = token_in(request.headers.get("Authorization", ""))
    return identify(request, token).subject, token or ""


def projects_of(request: web.Request) -> Projects:
    """Those that the caller may see."""
    return identify(request, token_in(request.headers.get("Authorization", ""))).sees


def token_in(header: str) -> str | None:
    """Each client has its own way to send one."""
    for credential in map(str.strip, header.split(",")):
        scheme, _, token = credential.partition(" ")
        match scheme.lower():
            case "bearer":
                return token.strip()
            case "emailkey":
                return token.rpartition(":")[2].strip()
            case "basic":
                return _password(credential).strip()
    return None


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


def span_asked(request: web.Request, size: int) -> range | None:
    """The bytes of a `Range`. polytope-client appends what it gets to the part that it has."""
    try:
        span = range(size)[request.http_range] if "Range" in request.headers else None
    except ValueError:
        return None
    if span is not None and not span:
        raise web.HTTPRequestRangeNotSatisfiable(headers={"Content-Range": f"bytes */{size}"})
    return span


async def send(
    request: web.Request, product: Product, span: range | None = None
) -> web.StreamResponse:
    response = web.StreamResponse(headers=_headers(product) | _missing(request, product))
    is_compressed = _is_compressed(request, product) and not span
    if is_compressed:
        response.headers["Content-Encoding"] = "gzip"
    else:
        response.content_length = len(span) if span else product.size
    if span:
        response.set_status(206)
        response.headers["Content-Range"] = f"bytes {span[0]}-{span[-1]}/{product.size}"
    try:
        file = Path(product.path).open("rb")  # noqa: SIM115
    except FileNotFoundError:
        raise NotFound("the answer's file is gone: ask again") from None
    with file:
        chunks = checked_chunks(
            file, product.checksums, range(0) if request.method == "HEAD" else span
        )
        chunks = _gzipped(chunks) if is_compressed else chunks
        chunk = await asyncio.to_thread(next, chunks, b"")  # while it can still be refused
        await response.prepare(request)
        try:
            async with asyncio.timeout(request.app[GATEWAY].settings.request_deadline):
                while chunk:
                    await response.write(chunk)
                    chunk = await asyncio.to_thread(next, chunks, b"")
                await response.write_eof()
        except (TimeoutError, Unavailable):
            if request.transport:  # Short of its length or last chunk, it is seen to be cut.
                request.transport.abort()
    return response


def _is_compressed(request: web.Request, product: Product) -> bool:
    """HTTP 1.0 has no chunks, and so could not show that a body of unknown length was cut."""
    accepted = map(str.strip, request.headers.get("Accept-Encoding", "").lower().split(","))
    return (
        product.format in COMPRESSED
        and product.size <= MOST_COMPRESSED
        and "gzip" in accepted
        and request.method != "HEAD"
        and request.version >= (1, 1)
    )


def _gzipped(chunks: Iterator[bytes]) -> Iterator[bytes]:
    """Yields no empty chunk, since that would be taken for the end."""
    compressor = zlib.compressobj(1, wbits=zlib.MAX_WBITS + 16)
    yield from filter(None, map(compressor.compress, chunks))
    yield compressor.flush()


def _headers(product: Product) -> dict[str, str]:
    content_type, suffix = MEDIA[product.format]
    name = "cubelake" + "-derived" * product.derived + "-partial" * bool(product.missing)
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
    if product.derived:
        headers["X-Derived"] = "true"
    if product.snapshot:
        headers["X-Snapshot"] = product.snapshot
    if product.inferred:
        headers["X-Inferred"] = ",".join(product.inferred)
    if product.unheard:
        headers["X-Unheard"] = ",".join(map(quote, product.unheard))
    if product.filled_in:
        headers["X-Filled-In"] = ",".join(product.filled_in)
    return headers


def _missing(request: web.Request, product: Product) -> dict[str, str]:
    """GRIB has no place of its own for the missing keys."""
    if not product.missing:
        return {}
    if len(listed := json.dumps(msgspec.to_builtins(product.missing))) <= MOST_HEADER_BYTES:
        return {"X-Missing": listed}
    path = request.app[MISSING_LISTS].keep(listed)
    return {"X-Missing": '"too many to list"', "X-Missing-At": path}


class MissingQuery(msgspec.Struct, forbid_unknown_fields=True):
    id: str


class MissingLists:
    """The lists of missing keys that were too long for an answer's header.

    Only the caller who got the answer knows a list's id.
    """

    def __init__(self, lifetime: float) -> None:
        self._kept: TTLCache[str, bytes] = TTLCache(MOST_KEPT_BYTES, lifetime, getsizeof=len)

    def keep(self, listed: str) -> str:
        """Returns the path that serves it."""
        id = secrets.token_hex(16)
        with contextlib.suppress(ValueError):  # It is larger than the cache.
            self._kept[id] = zlib.compress(listed.encode(), 1)
        return f"{MISSING_PATH}?id={id}"

    def find(self, id: str) -> bytes:
        if not (kept := self._kept.get(id)):
            raise NotFound("the list is no longer kept, or another gateway has it: ask again")
        return zlib.decompress(kept)


MISSING_LISTS = web.AppKey("missing_lists", MissingLists)


@routes.get(MISSING_PATH)
async def list_missing(request: web.Request) -> web.Response:
    authorize(request, "read")
    listed = request.app[MISSING_LISTS].find(read_query(request, MissingQuery).id)
    return web.Response(body=listed, content_type="application/json")
