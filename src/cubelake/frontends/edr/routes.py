"""EDR's routes, under /edr. Queries are answered at once, since its clients never poll."""

import functools

import msgspec
from aiohttp import web
from aiohttp.typedefs import Handler

from cubelake.errors import BadRequest, CubelakeError, NotFound, Unauthorized
from cubelake.frontends.delivery import caller, convert_and_send, projects_of
from cubelake.frontends.edr import documents
from cubelake.frontends.edr.collections import Collection, Collections, Listed
from cubelake.frontends.edr.queries import (
    FEATURES,
    Given,
    joined,
    read_box,
    read_order,
    read_parameters,
    valid_times,
)
from cubelake.gateway.http.common import GATEWAY, refusal, reply
from cubelake.model.calendars import GREGORIAN, calendar_at
from cubelake.query.parse.valid import read_window

COLLECTIONS = web.AppKey("edr_collections", Collections)
routes = web.RouteTableDef()


@web.middleware
async def refuse_as_ogc(request: web.Request, handler: Handler) -> web.StreamResponse:
    if request.path != "/edr" and not request.path.startswith("/edr/"):
        return await handler(request)
    try:
        return await handler(request)
    except web.HTTPNotFound:
        return _refusal(NotFound(f"no such path. The queries are {', '.join(FEATURES)}"))
    except CubelakeError as error:
        return _refusal(error)


def _refusal(error: CubelakeError) -> web.Response:
    response = refusal(error)
    body = {"code": error.code, "description": str(error), "missing": error.missing}
    if isinstance(error, Unauthorized):  # Some clients send a password only once asked to.
        response.headers["WWW-Authenticate"] = 'Basic realm="cubelake"'
    response.body = msgspec.json.encode(body)
    return response


def _root(request: web.Request) -> str:
    return str(request.url.with_path("/edr"))


def _options(request: web.Request, *known: str, formats: tuple[str, ...] = ("json",)) -> Given:
    """Of a document that describes the service. An unknown one is an error, not a no-op."""
    given = read_parameters(request.query.items())
    if unknown := [name for name in given if name not in ("f", *known)]:
        raise BadRequest(f"this resource has no parameter {unknown[0][:40]!r}")
    if given.get("f", "json").lower().removeprefix("application/") not in formats:
        raise BadRequest(f"`f` must be {' or '.join(formats)}")
    return given


def _marked(document: documents.Json, listed: Listed) -> web.Response:
    response = reply(document)
    response.headers["X-Partial"] = "true" if listed.survey.silent else "false"
    return response


@routes.get("/edr")
@routes.get("/edr/")
async def landing(request: web.Request) -> web.Response:
    _options(request)
    return reply(documents.landing(_root(request)))


@routes.get("/edr/conformance")
async def conformance(request: web.Request) -> web.Response:
    _options(request)
    return reply({"conformsTo": documents.CONFORMANCE})


@routes.get("/edr/api")
async def api(request: web.Request) -> web.Response:
    usual = "html" if request.headers.get("Accept", "").startswith("text/html") else "json"
    if _options(request, formats=("json", "html")).get("f", usual).lower() == "html":
        return web.Response(text=documents.page(_root(request)), content_type="text/html")
    body = msgspec.json.encode(documents.openapi(_root(request)))
    return web.Response(body=body, headers={"Content-Type": documents.OPENAPI})


@routes.get("/edr/collections")
async def collections(request: web.Request) -> web.Response:
    projects = projects_of(request)
    given = _options(request, "bbox", "datetime", "limit")
    if "bbox" in given:
        read_box(given["bbox"])  # Every collection's extent is given as the globe.
    window_in = functools.cache(
        functools.partial(read_window, valid_times(given.get("datetime", "..")), None)
    )
    window_in(GREGORIAN)

    def is_within(each: Collection) -> bool:
        first, last = each.interval
        window = window_in(calendar_at(first))
        spans = window.spans if window and each.dated else [each.interval]
        return any(start <= last and first <= end for start, end in spans)

    def describe(listed: Listed) -> documents.Json:
        found = list(filter(is_within, listed.collections.values()))
        return documents.listing(_root(request), found, listed.survey)

    async with request.app[GATEWAY].admission.surveying(caller(request)[0]):
        listed = await request.app[COLLECTIONS].list(projects)
        return _marked(await request.app[GATEWAY].threads.run(describe, listed), listed)


@routes.get("/edr/collections/{id}")
async def collection(request: web.Request) -> web.Response:
    projects = projects_of(request)
    _options(request)
    async with request.app[GATEWAY].admission.surveying(caller(request)[0]):
        listed = await request.app[COLLECTIONS].list(projects)
    found = listed.find(request.match_info["id"])
    return _marked(documents.describe(_root(request), found, listed.survey), listed)


@routes.get(f"/edr/collections/{{id}}/{{kind:{'|'.join(FEATURES)}}}")
async def query(request: web.Request) -> web.StreamResponse:
    subject, token = caller(request)
    kind, given = request.match_info["kind"], read_parameters(request.query.items())
    partial = given.get("partial", "").lower() == "true"
    projects = projects_of(request)
    within = await request.app[COLLECTIONS].for_query(request.match_info["id"], partial, projects)
    names = dict.fromkeys(filter(None, given.pop("join", "").split(",")))
    others = [await request.app[COLLECTIONS].for_query(name, False, projects) for name in names]
    within = joined(within, others) if others else within
    order = await request.app[GATEWAY].threads.run(read_order, kind, given, within, token)
    return await convert_and_send(request, subject, order)
