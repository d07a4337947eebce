"""Routes that change what the lake holds."""

import asyncio
import functools
from collections.abc import AsyncIterator
from typing import Any, Literal

import msgspec
from aiohttp import web

from cubelake.errors import BadRequest, Unavailable
from cubelake.gateway.http.common import GATEWAY, authorize, read_body, read_query, reply
from cubelake.gateway.simulations.calls import Steps
from cubelake.gateway.site import Site
from cubelake.gateway.writing.fields import Terms
from cubelake.model.api import Extension, Withdrawal
from cubelake.query import parse_request
from cubelake.security import tokens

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
    supersede: bool = False
    schedule: str | None = None


@routes.post("/v1/ingest")
async def ingest(request: web.Request) -> web.Response:
    authorize(request, "write")
    gateway, query = request.app[GATEWAY], read_query(request, IngestQuery)
    query.check(gateway.site)
    if malformed := [pair for pair in query.set if "=" not in pair]:
        raise BadRequest(f"`set` takes KEY=VALUE, not {malformed[0]!r}")
    overrides = dict(pair.split("=", 1) for pair in query.set)
    terms = Terms(
        query.expires,
        query.stream,
        overrides,
        query.mode == "step",
        query.part,
        query.of,
        query.supersede,
    )
    chunks = _chunks(request, gateway.site.settings.abandon_after)
    return reply(await gateway.ingest.save(chunks, terms, query.schedule))


@routes.post("/v1/expiry")
async def extend(request: web.Request) -> web.Response:
    permit = functools.partial(tokens.require, authorize(request, "write"), "write")
    gateway, site = request.app[GATEWAY], read_query(request, AtSite).site
    extension = await read_body(request, Extension)
    by_sequence = extension.first != 1 or extension.last is not None
    if isinstance(extension.stream, str):
        steps = Steps(extension.stream, None, extension.first, extension.last)
    elif by_sequence:
        raise BadRequest("`first` and `last` go with a name. In a selector, give dates")
    else:
        steps = _selected(extension.stream)
    site = site or (gateway.site.name if by_sequence else None)  # Each site counts its own.
    expires = gateway.ingest.expiry(extension.expires)
    return reply(await gateway.amender.extend(steps, expires, permit, site))


@routes.post("/v1/withdrawals")
async def withdraw(request: web.Request) -> web.Response:
    permit = functools.partial(tokens.require, authorize(request, "write"), "write")
    order = await read_body(request, Withdrawal)
    amender = request.app[GATEWAY].amender
    return reply(await amender.withdraw(_selected(order.selector), order.reason, permit))


def _selected(selector: dict[str, Any] | str) -> Steps:
    request = parse_request(selector)
    if request.feature or request.reduce or not (request.keys or request.streams):
        raise BadRequest("a selector gives a simulation's keys or `source`, and no feature")
    return Steps(request=request)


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
