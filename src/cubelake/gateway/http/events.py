"""Routes for subscribers."""

import asyncio
import dataclasses
from collections import deque
from collections.abc import Awaitable, Callable
from typing import Annotated, Any, NamedTuple

import msgspec
from aiohttp import web
from msgspec.structs import replace

from cubelake.errors import BadRequest, CubelakeError, Missing, Unavailable
from cubelake.gateway.http.bodies import decode_json
from cubelake.gateway.http.common import (
    GATEWAY,
    MOST_JSON_BYTES,
    authorize,
    confirm,
    note_failure,
    read_body,
    read_bytes,
    read_query,
    reply,
)
from cubelake.gateway.http.reads import NO_TURN, body_turn, is_quick_to_parse
from cubelake.gateway.ingest.ingest import check_name
from cubelake.gateway.subscriptions.calls import Followed
from cubelake.gateway.subscriptions.follower import EVENTS_A_CALL, RETRY_PAUSE, Follower
from cubelake.gateway.subscriptions.poller import Lookout
from cubelake.gateway.subscriptions.position import Position
from cubelake.protocol.api import CursorMove, Event, Events, Query
from cubelake.protocol.positions import LINK, LINKS_HEADER
from cubelake.query import jsonable, parse_request
from cubelake.query.events import Extraction, has_too_few, lists_gone, split_selector, whereabouts

routes = web.RouteTableDef()
SSE_WAIT = 15.0
RESULTS_A_CALL = 8
POSITIONS_A_REPLY = 2 << 20  # characters


class Extracted(NamedTuple):
    json: bytes
    fields: int
    missing: list[Missing]


# The front ends supply it.
EXTRACT = web.AppKey[Callable[[web.Request, Query], Awaitable[Extracted]]]("extract")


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
    subject, gateway = authorize(request, "read").subject, request.app[GATEWAY]
    size = len(request.raw_path) + (request.content_length or MOST_JSON_BYTES * request.body_exists)
    with gateway.crowd.admitting(subject, size):
        await gateway.crowd.turnstile.enter(subject)
        async with body_turn(request, subject) if request.can_read_body else NO_TURN:
            if request.method == "POST":
                body = await read_bytes(request, MOST_JSON_BYTES)
                query, followed, extraction = await gateway.threads.run_anywhere(_posted, body)
                del body
            else:
                query = read_query(request, EventsQuery)
                followed, extraction = await _read_followed(request, query)
        return await _send_events(request, subject, query, followed, extraction)


async def _send_events(
    request: web.Request,
    subject: str,
    query: EventsQuery,
    followed: Followed,
    extraction: Extraction | None,
) -> web.StreamResponse:
    crowd = request.app[GATEWAY].crowd
    is_stream = "text/event-stream" in request.headers.get("Accept", "")
    joins_links = LINKS_HEADER in request.headers and not (is_stream or extraction)

    async def look(after: int | Position, wait: float, most: int) -> Events:
        # Made each time, since a token can end while a stream is open.
        follower = _follower(request, followed, query.site)
        try:
            batch = await crowd.poll(follower, after, query.cursor, wait, most)
        except CubelakeError:
            await crowd.turnstile.enter(subject)
            raise
        return batch if joins_links else _with_whole_positions(batch)

    async def extract(asked: dict[str, Any]) -> Extracted:
        async with crowd.results.turn(subject):
            try:
                return await request.app[EXTRACT](request, Query(asked, partial=True))
            except BadRequest as error:
                if has_too_few(error):
                    return Extracted(b"", 0, [])
                raise

    async def with_results(extraction: Extraction, after: int | str, wait: float) -> Events:
        """Where fields are not found, it looks again, since they may have moved meanwhile."""
        batch, told, doubted = await look(_start(after), wait, RESULTS_A_CALL), list[Event](), None
        waiting, end = deque(batch.events), batch
        while waiting and len(told) < RESULTS_A_CALL:
            event = waiting.popleft()
            if asked := extraction.request_for(event, end.sites):
                text, fields, missing = await extract(asked)
                if extraction.falls_short(event, fields, missing) and whereabouts(event) != doubted:
                    end = await look(_start(after), 0.0, RESULTS_A_CALL)
                    waiting, doubted = deque(end.events), whereabouts(event)
                    continue
                result = msgspec.Raw(text) if fields else None
                event = replace(event, result=result, expired=not fields and lists_gone(missing))
            told.append(event)
            after = event.position or after
        return replace(batch, events=told, position=str(after) if waiting else end.position)

    async def poll(after: int | str, wait: float) -> Events:
        if extraction:
            batch = await with_results(extraction, after, wait)
        else:
            batch = await look(_start(after), wait, EVENTS_A_CALL)
        await crowd.turnstile.enter(subject)
        await confirm(request)
        return batch

    if not is_stream:
        return reply(await poll(query.after, query.wait))
    after = request.headers.get("Last-Event-ID", query.after)
    # Without the second header, nginx holds events back until its buffer is full.
    headers = {"Content-Type": "text/event-stream", "X-Accel-Buffering": "no"}
    response = web.StreamResponse(headers=headers)
    wait, noticed = 0.0, False
    try:
        while True:
            try:
                batch = await poll(after, wait)
                text = _server_sent(batch, noticed)
                noticed = bool(batch.notice)
                after = batch.position or 0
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
    await request.app[GATEWAY].crowd.turnstile.enter(authorize(request, "read").subject)
    move = await read_body(request, CursorMove, 1 << 20)
    check_name("cursor", move.name)
    if (to := move.position or move.sequence) is None:
        raise BadRequest("give the event's `position`, or its `sequence`")
    followed, _ = await _read_followed(request, Following(move.stream, move.selector))
    since = Position.parse(move.since) if move.since else None
    follower = _follower(request, followed, move.site)
    move.sequence = await follower.save_cursor(move.name, _start(to), since)
    return reply(move)


@routes.delete("/v1/cursors")
async def forget_cursor(request: web.Request) -> web.Response:
    authorize(request, "read")
    query = read_query(request, CursorQuery)
    followed, _ = await _read_followed(request, query)
    await _follower(request, followed, query.site).forget_cursor(query.name)
    return reply({})


def _follower(request: web.Request, followed: Followed, site: str | None) -> Follower:
    gateway = request.app[GATEWAY]
    lookout = Lookout(
        gateway.catalog,
        gateway.routes,
        gateway.settings,
        gateway.summaries,
        followed,
        authorize(request, "read"),
        site,
        gateway.crowd.looking,
    )
    return Follower(lookout)


async def _read_followed(
    request: web.Request, query: Following
) -> tuple[Followed, Extraction | None]:
    if is_quick_to_parse(msgspec.json.encode(query.selector)):
        return _followed(query)
    return await request.app[GATEWAY].threads.run_anywhere(_followed, query)


def _posted(body: bytearray) -> tuple[EventsQuery, Followed, Extraction | None]:
    query = decode_json(body, EventsQuery)
    return replace(query, selector=None), *_followed(query)


def _followed(query: Following) -> tuple[Followed, Extraction | None]:
    """Also what to extract from each step, if anything."""
    given = {} if query.selector is None else jsonable(query.selector)
    keys, extraction = split_selector(given)
    if (query.stream is None) == (not keys):
        raise BadRequest("give a simulation's name as `stream`, or its keys as `selector`")
    followed = Followed(query.stream, parse_request(keys) if keys else None)
    if not extraction:
        return followed, None
    # As JSON it takes an eighth of the memory.
    packed = {key: msgspec.Raw(msgspec.json.encode(own)) for key, own in extraction.items()}
    checked = Extraction.of(extraction, followed.name, followed.request)
    return followed, dataclasses.replace(checked, given=packed)


def _start(after: int | str) -> int | Position:
    text = str(after)
    if text.isascii() and text.isdigit() and len(text) < 19:
        return int(text)
    return Position.parse(text)


def _with_whole_positions(batch: Events) -> Events:
    """Joins their links, and leaves for the next call the events that there is no room for."""
    events, position, room = list[Event](), "", POSITIONS_A_REPLY
    for event in batch.events:
        if room < 0:
            return replace(batch, events=events, position=position)
        own = event.position or ""
        position = position + own if own.startswith(LINK) else own
        events.append(replace(event, position=position))
        room -= len(position)
    return replace(batch, events=events)


def _server_sent(batch: Events, noticed: bool) -> bytes:
    lines = [
        b"id: %s\ndata: %s\n\n" % (str(event.position).encode(), msgspec.json.encode(event))
        for event in batch.events
    ]
    if batch.notice and not noticed:
        lines.append(b"event: notice\ndata: %s\n\n" % msgspec.json.encode(batch.notice))
    return b"".join(lines) or b":\n\n"
