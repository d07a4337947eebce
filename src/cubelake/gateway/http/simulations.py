"""Routes that list simulations."""

from typing import Annotated

import msgspec
from aiohttp import web

from cubelake.gateway.http.common import GATEWAY, authorize, read_query, reply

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
