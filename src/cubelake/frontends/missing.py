"""The lists of missing keys that were too long for an answer's header."""

import contextlib
import secrets
import zlib

import msgspec
from aiohttp import web
from cachetools import TTLCache

from cubelake.errors import NotFound
from cubelake.gateway.http.common import authorize, read_query

MISSING_PATH = "/v1/missing"
MOST_KEPT_BYTES = 64 << 20  # compressed

routes = web.RouteTableDef()


class MissingQuery(msgspec.Struct, forbid_unknown_fields=True):
    id: str


class MissingLists:
    """Only the caller who got the answer knows a list's id."""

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
