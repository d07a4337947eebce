"""GET /openapi.json"""

from aiohttp import web

from cubelake.frontends.openapi.document import document
from cubelake.gateway.http.common import reply

routes = web.RouteTableDef()


@routes.get("/openapi.json")
async def description(request: web.Request) -> web.Response:
    return reply(document())
