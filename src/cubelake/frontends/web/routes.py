"""The page's files. It may load and call nothing but this gateway."""

import functools
import zlib
from importlib import resources
from pathlib import PurePath

from aiohttp import web

from cubelake.errors import NotFound

TYPES = {
    ".html": "text/html; charset=utf-8",
    ".css": "text/css; charset=utf-8",
    ".js": "text/javascript; charset=utf-8",
    ".json": "application/json",
    ".svg": "image/svg+xml",
}
HEADERS = {
    "Content-Security-Policy": "default-src 'none'; script-src 'self'; style-src 'self'; "
    "img-src 'self'; connect-src 'self'; base-uri 'none'; form-action 'none'; "
    "frame-ancestors 'none'; require-trusted-types-for 'script'",
    "X-Content-Type-Options": "nosniff",
    "Referrer-Policy": "no-referrer",
    "Cache-Control": "no-cache",
}
routes = web.RouteTableDef()


@functools.cache
def _files() -> dict[str, bytes]:
    folder = resources.files(__package__) / "static"
    served = [file for file in folder.iterdir() if PurePath(file.name).suffix in TYPES]
    return {file.name: file.read_bytes() for file in served}


@routes.get("/")
@routes.get("/static/{name}")
async def page(request: web.Request) -> web.Response:
    name = request.match_info.get("name", "index.html")
    if (body := _files().get(name)) is None:
        raise NotFound("the page has no such file")
    headers = HEADERS | {"ETag": f'"{zlib.crc32(body):x}"'}
    if request.headers.get("If-None-Match") == headers["ETag"]:
        return web.Response(status=304, headers=headers)
    return web.Response(body=body, headers=headers | {"Content-Type": TYPES[PurePath(name).suffix]})
