"""The routes that list simulations, and tell which are asked for and by whom."""

from typing import Annotated

import msgspec
from aiohttp import web

from cubelake.gateway.http.common import GATEWAY, authorize, read_query, reply
from cubelake.protocol.usage import USUAL_DAYS

routes = web.RouteTableDef()


class SimulationsQuery(msgspec.Struct, forbid_unknown_fields=True):
    name: str | None = None  # one simulation, with the keys of each parameter
    search: Annotated[str, msgspec.Meta(max_length=500)] = ""
    limit: Annotated[int, msgspec.Meta(ge=0)] | None = None


@routes.get("/v1/simulations")
async def simulations(request: web.Request) -> web.Response:
    reader = authorize(request, "read")
    asked, gateway = read_query(request, SimulationsQuery), request.app[GATEWAY]
    async with gateway.admission.surveying(reader.subject):
        survey = await gateway.directory.survey(reader.sees)
        if asked.name is not None:
            listed = await gateway.threads.run(survey.one, asked.name)
        else:
            listed = await gateway.threads.run(survey.listing, asked.search, asked.limit)
        return reply(listed)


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
