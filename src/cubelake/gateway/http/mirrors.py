"""The routes that order, list and end this site's mirrors."""

import msgspec
from aiohttp import web

from cubelake.gateway.http.common import GATEWAY, authorize, note, read_body, read_query, reply
from cubelake.gateway.http.writes import AtSite, steps_named
from cubelake.protocol.mirrors import MirrorOrder

routes = web.RouteTableDef()


class MirrorQuery(msgspec.Struct, forbid_unknown_fields=True):
    id: str


@routes.post("/v1/mirrors")
async def order_mirror(request: web.Request) -> web.Response:
    writer, gateway = authorize(request, "write"), request.app[GATEWAY]
    read_query(request, AtSite).check(gateway)
    order = await read_body(request, MirrorOrder)
    mirror = await gateway.mirrors.order(order, steps_named(order.selector, writer), writer)
    note(mirror=mirror.id)
    return reply(mirror)


@routes.get("/v1/mirrors")
async def list_mirrors(request: web.Request) -> web.Response:
    reader, gateway = authorize(request, "read"), request.app[GATEWAY]
    asked = read_query(request, AtSite)
    await gateway.catalog.current()
    if asked.site and (account := (await gateway.accounts.views()).get(asked.site)):
        return reply(gateway.mirrors.in_account(account, reader))
    asked.check(gateway)
    return reply(await gateway.mirrors.listing(reader))


@routes.delete("/v1/mirrors")
async def end_mirror(request: web.Request) -> web.Response:
    writer, gateway = authorize(request, "write"), request.app[GATEWAY]
    mirror = await gateway.mirrors.end(read_query(request, MirrorQuery).id, writer)
    note(mirror=mirror.id)
    return reply(mirror)
