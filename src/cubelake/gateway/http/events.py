"""Routes for subscribers."""

from typing import Annotated

import msgspec
from aiohttp import web

from cubelake.errors import BadRequest, CubelakeError
from cubelake.gateway.doors import ask_site
from cubelake.gateway.http.common import (
    GATEWAY,
    authorize,
    note_failure,
    read_body,
    read_query,
    reply,
)
from cubelake.gateway.subscriptions import AwaitEvents, ForgetCursor, SaveCursor
from cubelake.gateway.writing.ingest import check_name
from cubelake.model.api import Cursor, Events

routes = web.RouteTableDef()
SSE_WAIT = 15.0


class EventsQuery(msgspec.Struct, forbid_unknown_fields=True):
    stream: str
    site: str | None = None
    after: Annotated[int, msgspec.Meta(ge=0, le=1 << 62)] = 0
    cursor: str | None = None
    wait: Annotated[float, msgspec.Meta(ge=0, le=60)] = 0.0
    history: str | None = None


class CursorQuery(msgspec.Struct, forbid_unknown_fields=True):
    site: str
    stream: str
    name: str


@routes.get("/v1/events")
async def events(request: web.Request) -> web.StreamResponse:
    authorize(request, "read")
    site, query = request.app[GATEWAY].site, read_query(request, EventsQuery)

    async def poll(after: int, wait: float) -> Events:
        reader = authorize(request, "read")  # Each time: a token can end while a stream is open.
        call = AwaitEvents(query.stream, after, query.cursor, wait, reader.subject, query.history)
        batch = await ask_site(site, site.check_site(query.site or site.name), call, wait + 1)
        query.history = batch.history
        return batch

    if "text/event-stream" not in request.headers.get("Accept", ""):
        return reply(await poll(query.after, query.wait))
    resumed = request.headers.get("Last-Event-ID", str(query.after))
    if not (resumed.isascii() and resumed.isdigit() and len(resumed) < 19):
        raise BadRequest("Last-Event-ID must be a sequence number")
    batch = await poll(int(resumed), 0)
    query.cursor = None
    response = web.StreamResponse(headers={"Content-Type": "text/event-stream"})
    await response.prepare(request)
    try:
        while True:
            lines = [
                b"id: %d\ndata: %s\n\n" % (e.sequence, msgspec.json.encode(e)) for e in batch.events
            ]
            await response.write(b"".join(lines) or b":\n\n")
            batch = await poll(batch.after + len(batch.events), SSE_WAIT)
    except CubelakeError as error:
        note_failure(error)
        await response.write(
            b"event: error\ndata: %s\n\n" % msgspec.json.encode(error.to_problem())
        )
    return response


@routes.put("/v1/cursors")
async def save_cursor(request: web.Request) -> web.Response:
    subject = authorize(request, "read").subject
    site, cursor = request.app[GATEWAY].site, await read_body(request, Cursor)
    check_name("cursor", cursor.name)
    call = SaveCursor(cursor, subject)
    return reply(await ask_site(site, site.check_site(cursor.site), call, 1.0))


@routes.delete("/v1/cursors")
async def forget_cursor(request: web.Request) -> web.Response:
    subject = authorize(request, "read").subject
    site, query = request.app[GATEWAY].site, read_query(request, CursorQuery)
    call = ForgetCursor(query.stream, query.name, subject)
    await ask_site(site, site.check_site(query.site), call, 1.0)
    return reply({})
