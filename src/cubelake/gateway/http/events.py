"""Routes for subscribers."""

import asyncio
from collections.abc import Awaitable, Callable
from typing import Annotated, Any

import msgspec
from aiohttp import web

from cubelake.errors import BadRequest, CubelakeError, Unavailable
from cubelake.gateway.following.calls import Followed
from cubelake.gateway.following.follower import EVENTS_A_CALL, RETRY_PAUSE, Follower
from cubelake.gateway.following.position import Position
from cubelake.gateway.http.common import (
    GATEWAY,
    MOST_JSON_BYTES,
    authorize,
    note_failure,
    read_body,
    read_query,
    reply,
)
from cubelake.gateway.http.reads import NO_TURN, body_turn
from cubelake.gateway.writing.ingest import check_name
from cubelake.protocol.api import CursorMove, Events, Query
from cubelake.query import jsonable, parse_request
from cubelake.query.events import check_stepwise, request_for, split_selector

routes = web.RouteTableDef()
SSE_WAIT = 15.0
RESULTS_A_CALL = 8
# An extraction as JSON, or None if it has no field. The front ends supply it.
EXTRACT = web.AppKey[Callable[[web.Request, Query], Awaitable[bytes | None]]]("extract")


class Following(msgspec.Struct, forbid_unknown_fields=True):
    """Give a simulation's name as `stream`, or a `selector`."""

    stream: str | None = None
    selector: dict[str, Any] | str | None = None
    site: str | None = None


class EventsQuery(Following):
    after: int | str = 0  # a sequence, or a position
    cursor: str | None = None
    wait: Annotated[float, msgspec.Meta(ge=0, le=60)] = 0.0


class CursorQuery(Following, kw_only=True):
    name: str


@routes.get("/v1/events")
@routes.post("/v1/events")
async def events(request: web.Request) -> web.StreamResponse:
    subject = authorize(request, "read").subject
    async with body_turn(request, subject) if request.can_read_body else NO_TURN:
        if request.method == "POST":
            query = await read_body(request, EventsQuery, MOST_JSON_BYTES)
        else:
            query = read_query(request, EventsQuery)
        compute = request.app[GATEWAY].threads.run
        followed, extraction = (
            await compute(_followed, query) if query.selector else _followed(query)
        )

    async def poll(after: int | Position, wait: float) -> Events:
        # Made each time, since a token can end while a stream is open.
        follower = _follower(request, followed, query.site)
        most = RESULTS_A_CALL if extraction else EVENTS_A_CALL
        batch = await follower.poll(after, query.cursor, wait, most)
        for event in batch.events if extraction else ():
            if asked := request_for(event, extraction):
                result = await request.app[EXTRACT](request, Query(asked, partial=True))
                event.result, event.expired = result and msgspec.Raw(result), not result
        return batch

    if "text/event-stream" not in request.headers.get("Accept", ""):
        return reply(await poll(_start(query.after), query.wait))
    after = _start(request.headers.get("Last-Event-ID", query.after))
    response = web.StreamResponse(headers={"Content-Type": "text/event-stream"})
    wait, noticed = 0.0, False
    try:
        while True:
            try:
                batch = await poll(after, wait)
                text = _server_sent(batch, noticed)
                noticed = bool(batch.notice)
                after = _start(batch.position or 0)
            except Unavailable as error:
                # Without its site a reader should try elsewhere. For any other site, it waits.
                if query.site or not request.app[GATEWAY].catalog.ready:
                    raise
                text = b"event: waiting\ndata: %s\n\n" % msgspec.json.encode(error.to_problem())
                await asyncio.sleep(RETRY_PAUSE if wait else 0)
            await response.prepare(request)
            await response.write(text)
            wait = SSE_WAIT
    except CubelakeError as error:
        if not response.prepared:
            raise
        note_failure(error)
        await response.write(
            b"event: error\ndata: %s\n\n" % msgspec.json.encode(error.to_problem())
        )
    return response


@routes.put("/v1/cursors")
async def save_cursor(request: web.Request) -> web.Response:
    authorize(request, "read")
    move = await read_body(request, CursorMove, 1 << 20)
    check_name("cursor", move.name)
    if (to := move.position or move.sequence) is None:
        raise BadRequest("give the event's `position`, or its `sequence`")
    followed, _ = _followed(Following(move.stream, move.selector))
    since = Position.parse(move.since) if move.since else None
    follower = _follower(request, followed, move.site)
    move.sequence = await follower.save_cursor(move.name, _start(to), since)
    return reply(move)


@routes.delete("/v1/cursors")
async def forget_cursor(request: web.Request) -> web.Response:
    authorize(request, "read")
    query = read_query(request, CursorQuery)
    await _follower(request, _followed(query)[0], query.site).forget_cursor(query.name)
    return reply({})


def _follower(request: web.Request, followed: Followed, site: str | None) -> Follower:
    gateway = request.app[GATEWAY]
    return Follower(
        gateway.catalog,
        gateway.routes,
        gateway.settings,
        gateway.summaries,
        followed,
        authorize(request, "read"),
        site,
    )


def _followed(query: Following) -> tuple[Followed, dict[str, Any]]:
    """Also what to extract from each step, if anything."""
    given = {} if query.selector is None else jsonable(query.selector)
    keys, extraction = split_selector(given)
    if (query.stream is None) == (not keys):
        raise BadRequest("give a simulation's name as `stream`, or its keys as `selector`")
    if extraction:
        check_stepwise(parse_request(extraction))
    return Followed(query.stream, parse_request(keys) if keys else None), extraction


def _start(after: int | str) -> int | Position:
    text = str(after)
    if text.isascii() and text.isdigit() and len(text) < 19:
        return int(text)
    return Position.parse(text)


def _server_sent(batch: Events, noticed: bool) -> bytes:
    lines = [
        b"id: %s\ndata: %s\n\n"
        % (
            str(event.sequence if batch.one_log else event.position or event.sequence).encode(),
            msgspec.json.encode(event),
        )
        for event in batch.events
    ]
    if batch.notice and not noticed:
        lines.append(b"event: notice\ndata: %s\n\n" % msgspec.json.encode(batch.notice))
    return b"".join(lines) or b":\n\n"
