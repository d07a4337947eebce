"""The page's files. It may load and call nothing but this gateway, and its OIDC provider."""

import functools
import gzip
import zlib
from importlib import resources
from importlib.resources.abc import Traversable
from pathlib import PurePath
from typing import NamedTuple
from urllib.parse import urlsplit

from aiohttp import web

from cubelake.errors import NotFound
from cubelake.gateway.http.common import GATEWAY
from cubelake.security.provider import Provider

TYPES = {
    ".html": "text/html; charset=utf-8",
    ".css": "text/css; charset=utf-8",
    ".js": "text/javascript; charset=utf-8",
    ".json": "application/json",
    ".txt": "text/plain; charset=utf-8",
    ".svg": "image/svg+xml",
}
POLICY = (
    "default-src 'none'; script-src 'self'; style-src 'self'; "
    "img-src 'self'; connect-src {callable}; base-uri 'none'; form-action 'none'; "
    "frame-ancestors 'none'; require-trusted-types-for 'script'"
)
HEADERS = {
    "X-Content-Type-Options": "nosniff",
    "Referrer-Policy": "no-referrer",
    "Cache-Control": "no-cache",
}
routes = web.RouteTableDef()


class File(NamedTuple):
    body: bytes
    gzipped: bytes
    tag: str


@functools.cache
def _files() -> dict[str, File]:
    static = resources.files(__package__) / "static"
    return {
        prefix + name: _load(each)
        for prefix, folder in (("", static), ("vendor/", static / "vendor"))
        for each in folder.iterdir()
        if PurePath(name := each.name.removesuffix(".gz")).suffix in TYPES
    }


def _load(file: Traversable) -> File:
    """The large ones are stored gzipped, to keep an install small."""
    stored = file.read_bytes()
    if file.name.endswith(".gz"):
        body, gzipped = gzip.decompress(stored), stored
    else:
        body, gzipped = stored, gzip.compress(stored, 6)
    return File(body, gzipped, f'W/"{zlib.crc32(body):x}"')


def _policy(provider: Provider | None) -> str:
    if provider is None:
        return POLICY.format(callable="'self'")
    address = urlsplit(provider.token_endpoint or provider.config.issuer)
    return POLICY.format(callable=f"'self' {address.scheme}://{address.netloc}")


@routes.get("/")
@routes.get("/static/{name:.+}")
async def page(request: web.Request) -> web.Response:
    name = request.match_info.get("name", "index.html")
    if (file := (await request.app[GATEWAY].threads.run(_files)).get(name)) is None:
        raise NotFound("the page has no such file")
    headers = HEADERS | {"ETag": file.tag, "Vary": "Accept-Encoding"}
    headers["Content-Security-Policy"] = _policy(request.app[GATEWAY].access.provider)
    if request.headers.get("If-None-Match") == file.tag:
        return web.Response(status=304, headers=headers)
    headers["Content-Type"] = TYPES[PurePath(name).suffix]
    if "gzip" not in request.headers.get("Accept-Encoding", ""):
        return web.Response(body=file.body, headers=headers)
    return web.Response(body=file.gzipped, headers=headers | {"Content-Encoding": "gzip"})
