"""Routes that change what this site holds."""

import asyncio
from collections.abc import AsyncIterator
from typing import Literal

import msgspec
from aiohttp import web

from cubelake.errors import BadRequest, Unavailable
from cubelake.gateway.http.common import GATEWAY, authorize, read_body, read_query, reply
from cubelake.gateway.site import Site
from cubelake.gateway.writing.commit import Terms
from cubelake.model.api import Extension

routes = web.RouteTableDef()


class AtSite(msgspec.Struct, forbid_unknown_fields=True):
    site: str | None = None

    def check(self, site: Site) -> None:
        if self.site is not None and site.check_site(self.site) != site.name:
            urls = ", ".join(site.config.urls()[self.site])
            raise BadRequest(f"this gateway is at {site.name}; {self.site} is reached at {urls}")


class IngestQuery(AtSite):
    mode: Literal["files", "step"] = "files"
    stream: str | None = None
    expires: str | None = None
    part: int | None = None
    of: int | None = None
    set: list[str] = []


@routes.post("/v1/ingest")
async def ingest(request: web.Request) -> web.Response:
    authorize(request, "write")
    gateway, query = request.app[GATEWAY], read_query(request, IngestQuery)
    query.check(gateway.site)
    if malformed := [pair for pair in query.set if "=" not in pair]:
        raise BadRequest(f"`set` takes KEY=VALUE, not {malformed[0]!r}")
    overrides = dict(pair.split("=", 1) for pair in query.set)
    terms = Terms(
        query.expires, query.stream, overrides, query.mode == "step", query.part, query.of
    )
    chunks = _chunks(request, gateway.site.settings.abandon_after)
    return reply(await gateway.ingest.save(chunks, terms))


@routes.post("/v1/expiry")
async def extend(request: web.Request) -> web.Response:
    authorize(request, "write")
    gateway = request.app[GATEWAY]
    read_query(request, AtSite).check(gateway.site)
    return reply(await gateway.ingest.extend(await read_body(request, Extension)))


async def _chunks(request: web.Request, patience: float) -> AsyncIterator[bytes]:
    while True:
        try:
            async with asyncio.timeout(patience):
                chunk = await request.content.readany()
        except TimeoutError:
            raise Unavailable(f"nothing came for {patience:g} s; send the step again") from None
        except web.RequestPayloadError as error:
            raise BadRequest("the upload's body is malformed or cut short") from error
        if not chunk:
            return
        yield chunk
