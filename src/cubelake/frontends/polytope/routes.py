"""Polytope's routes. Its client is particular about status codes and bodies."""

import asyncio
import contextlib
import functools
import hmac
import re
from datetime import UTC, datetime

from aiohttp import web
from aiohttp.typedefs import Handler

from cubelake.errors import BadRequest, CubelakeError, Incomplete, NotFound
from cubelake.frontends.conversion.orders import MEDIA, Product
from cubelake.frontends.delivery import caller, projects_of, read_order, send, span_asked
from cubelake.frontends.polytope.jobs import Jobs, QueuedRequest
from cubelake.gateway.http.common import GATEWAY, note_failure, reply, welcome

JOBS = web.AppKey("polytope_jobs", Jobs)
COLLECTIONS = ["cubelake", "destination-earth", "ecmwf-mars"]  # Any name reaches the whole lake.
POLL_HOLD = 5.0
# The client hides these answers and tries again for 20 minutes. It shows any other at once.
SHOWN_AS = {429: 423, 500: 424, 503: 424}
_ID = re.compile(r"[0-9a-f]{8}(-[0-9a-f]{4}){3}-[0-9a-f]{12}")

routes = web.RouteTableDef()


def _refusing_visibly(handler: Handler) -> Handler:
    @functools.wraps(handler)
    async def guarded(request: web.Request) -> web.StreamResponse:
        try:
            return await handler(request)
        except CubelakeError as error:
            return _refusal(error)

    return guarded


def _refusal(error: CubelakeError) -> web.Response:
    note_failure(error)
    # Every value must be a string, and a 401's first one must not say "expired".
    body = {"error": error.code, "message": _message(error)}
    return reply(body, SHOWN_AS.get(error.status, error.status))


def _message(error: CubelakeError) -> str:
    opt_in = '\nThrough Polytope, add "partial": True to the request.'
    return str(error) + opt_in * isinstance(error, Incomplete)


@routes.get("/api/v1/test")
async def ping(request: web.Request) -> web.Response:
    return reply({"message": "cubelake is serving the Polytope protocol"})


@routes.get("/api/v1/collections")
@_refusing_visibly
async def collections(request: web.Request) -> web.Response:
    caller(request)
    return reply({"message": COLLECTIONS})


@routes.post("/api/v1/requests/{name}")
@_refusing_visibly
async def submit(request: web.Request) -> web.Response:
    subject, token = caller(request)
    if len(collection := request.match_info["name"]) > 200:
        raise BadRequest("a collection's name has at most 200 characters")
    order = await read_order(request, subject, token, "polytope")
    return _pending(
        request, request.app[JOBS].submit(subject, collection, order, projects_of(request))
    )


@routes.get("/api/v1/requests")
@routes.get("/api/v1/requests/{name}")
@_refusing_visibly
async def poll_or_list(request: web.Request) -> web.Response:
    jobs, name = request.app[JOBS], request.match_info.get("name", "")
    subject, projects = caller(request)[0], projects_of(request)
    if not _ID.fullmatch(name):
        listed = [job for job in jobs.of(subject, projects) if name in ("", job.collection)]
        return reply({"message": list(map(_describe, listed))})
    # The client's pauses between polls grow, so a held poll gets the answer to it sooner.
    with contextlib.suppress(TimeoutError):
        async with asyncio.timeout(POLL_HOLD):
            await jobs.find(name, subject, projects).settled.wait()
    job = jobs.find(name, subject, projects)
    if job.outcome is None:
        return _pending(request, job)
    if isinstance(job.outcome, CubelakeError):
        return _refusal(job.outcome)
    location = f"../downloads/{job.id}{MEDIA[job.outcome.format][1]}?key={job.key}"
    return web.Response(status=303, headers={"Location": location})


@routes.delete("/api/v1/requests/{name}")
@_refusing_visibly
async def revoke(request: web.Request) -> web.Response:
    jobs, name = request.app[JOBS], request.match_info["name"]
    subject, projects = caller(request)[0], projects_of(request)
    chosen = jobs.of(subject, projects) if name == "all" else [jobs.find(name, subject, projects)]
    for job in chosen:
        jobs.forget(job)
    return reply({"message": f"revoked {len(chosen)} request{'s' * (len(chosen) != 1)}"})


@routes.get("/api/v1/downloads/{id}.{suffix}")
@_refusing_visibly
async def download(request: web.Request) -> web.StreamResponse:
    """earthkit comes here without credentials, so the URL has a key that opens this result only."""
    job = request.app[JOBS].find(request.match_info["id"])
    key = request.query.get("key", "")
    if not (
        key.isascii() and hmac.compare_digest(key, job.key) and isinstance(job.outcome, Product)
    ):
        raise NotFound("no such result")
    await (access := request.app[GATEWAY].access).catch_up()
    # The key ends with the token that asked, and with its bearer's place in a project.
    request.app[JOBS].find(job.id, projects=access.identify(job.token).sees)
    welcome(request)
    return await send(request, job.outcome, span_asked(request, job.outcome.size))


def _pending(request: web.Request, job: QueuedRequest) -> web.Response:
    response = reply({"status": job.status, "message": f"request {job.id} is {job.status}"}, 202)
    response.headers["Location"] = str(request.url.with_path(f"/api/v1/requests/{job.id}"))
    return response


def _describe(job: QueuedRequest) -> dict[str, str]:
    described = {
        "id": job.id,
        "status": job.status,
        "verb": "retrieve",
        "collection": job.collection,
        "timestamp": datetime.fromtimestamp(job.submitted, UTC).isoformat(timespec="seconds"),
    }
    if isinstance(job.outcome, CubelakeError):
        described["user_message"] = _message(job.outcome)
    elif job.outcome:
        described["content_length"] = str(job.outcome.size)
        described["missing"] = "\n".join(map(str, job.outcome.missing))
    return described
