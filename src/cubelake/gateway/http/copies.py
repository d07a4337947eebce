"""The route that copies a run to this site, and tells how far it has come."""

import asyncio

import msgspec
from aiohttp import web

from cubelake.errors import CubelakeError
from cubelake.flow.tasks import abandon
from cubelake.gateway.http.common import (
    GATEWAY,
    authorize,
    note,
    note_failure,
    read_body,
    read_query,
)
from cubelake.gateway.http.writes import AtSite, steps_named
from cubelake.protocol.api import JSON_LINES, Copied, CopyOrder

routes = web.RouteTableDef()
LINE_PAUSE = 1.0


@routes.post("/v1/copies")
async def copy(request: web.Request) -> web.StreamResponse:
    """The copy ends if the caller leaves. A failure after the first line is in the last."""
    writer, gateway = authorize(request, "write"), request.app[GATEWAY]
    read_query(request, AtSite).check(gateway)
    order = await read_body(request, CopyOrder)
    gateway.isolation.require_over()
    steps, done = steps_named(order.selector, writer), Copied(gateway.site_name, after=order.after)
    response = web.StreamResponse(headers={"Content-Type": JSON_LINES})
    work = asyncio.create_task(gateway.copier.copy(steps, order.expires, writer.subject, done))
    is_last = False
    try:
        while not is_last:
            await asyncio.wait([work], timeout=LINE_PAUSE)
            try:
                authorize(request, "write")  # A token can end meanwhile.
                if work.done():
                    work.result()
            except CubelakeError as error:
                if not response.prepared:
                    raise
                note_failure(error)
                done.error = error.to_problem()
            is_last, line = done.finished or bool(done.error), msgspec.json.encode(done) + b"\n"
            await response.prepare(request)
            await response.write(line)
    finally:
        abandon([work])
        note(copied=done.simulations, fields=done.fields)
    return response
