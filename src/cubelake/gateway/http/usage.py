"""The route that tells which runs are asked for, and by whom."""

import msgspec
from aiohttp import web

from cubelake.gateway.http.common import GATEWAY, authorize, read_query, reply
from cubelake.protocol.usage import USUAL_DAYS

routes = web.RouteTableDef()


class UsageQuery(msgspec.Struct, forbid_unknown_fields=True):
    site: str | None = None  # that took the requests
    days: int = USUAL_DAYS


@routes.get("/v1/usage")
async def usage(request: web.Request) -> web.Response:
    reader, gateway = authorize(request, "read"), request.app[GATEWAY]
    query = read_query(request, UsageQuery)
    sites = [gateway.routes.check_site(query.site)] if query.site else [*gateway.routes.sites]
    async with gateway.admission.surveying(reader.subject):
        return reply(await gateway.usage.report(reader, sites, query.days))
