"""EDR's routes, under /edr. Queries are answered at once, since its clients never poll."""

import asyncio

import msgspec
from aiohttp import web
from aiohttp.typedefs import Handler

from cubelake.errors import CubelakeError, Unauthorized
from cubelake.frontends.delivery import caller, convert_and_send
from cubelake.frontends.edr import documents, times
from cubelake.frontends.edr.collections import Collections
from cubelake.frontends.edr.queries import FEATURES, read_order, read_parameters
from cubelake.gateway.http.common import refusal, reply

COLLECTIONS = web.AppKey("edr_collections", Collections)
routes = web.RouteTableDef()


@web.middleware
async def refuse_as_ogc(request: web.Request, handler: Handler) -> web.StreamResponse:
    try:
        return await handler(request)
    except CubelakeError as error:
        if not request.path.startswith("/edr/"):
            raise
        response = refusal(error)
        body = {"code": error.code, "description": str(error), "missing": error.missing}
        if isinstance(error, Unauthorized):  # Some clients send a password only once asked to.
            response.headers["WWW-Authenticate"] = 'Basic realm="cubelake"'
        response.body = msgspec.json.encode(body)
        return response


def _root(request: web.Request) -> str:
    return str(request.url.with_path("/edr"))


@routes.get("/edr")
@routes.get("/edr/")
async def landing(request: web.Request) -> web.Response:
    return reply(documents.landing(_root(request)))


@routes.get("/edr/conformance")
async def conformance(request: web.Request) -> web.Response:
    return reply({"conformsTo": documents.CONFORMANCE})


@routes.get("/edr/api")
async def api(request: web.Request) -> web.Response:
    return reply(documents.api(_root(request)))


@routes.get("/edr/collections")
async def collections(request: web.Request) -> web.Response:
    caller(request)
    found = await request.app[COLLECTIONS].all()
    return reply(await asyncio.to_thread(documents.listing, _root(request), found))


@routes.get("/edr/collections/{id}")
async def collection(request: web.Request) -> web.Response:
    caller(request)
    found = await request.app[COLLECTIONS].find(request.match_info["id"], fresh=True)
    return reply(documents.describe(_root(request), found))


@routes.get(f"/edr/collections/{{id}}/{{kind:{'|'.join(FEATURES)}}}", allow_head=False)
async def query(request: web.Request) -> web.StreamResponse:
    subject, token = caller(request)
    given = read_parameters(request.query.items())
    needs_extent = times.is_open(given.get("datetime", ""))
    within = await request.app[COLLECTIONS].find(request.match_info["id"], fresh=needs_extent)
    order = await asyncio.to_thread(read_order, request.match_info["kind"], given, within, token)
    return await convert_and_send(request, subject, order)
