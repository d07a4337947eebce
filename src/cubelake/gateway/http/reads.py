"""Routes that read: values, whole fields, keys and the listing."""

import asyncio
import contextlib
import re

from aiohttp import web

from cubelake.errors import CubelakeError, Unavailable
from cubelake.gateway.http.common import (
    GATEWAY,
    MOST_JSON_BYTES,
    authorize,
    note,
    note_failure,
    read_body,
    reply,
)
from cubelake.gateway.http.outlet import ResponseOutlet
from cubelake.gateway.reading.answer import Answer
from cubelake.gateway.reading.calls import Want
from cubelake.gateway.reading.feed import Order
from cubelake.gateway.reading.reduced_answer import ReducedAnswer
from cubelake.model.answer import CONTENT_TYPE, Failure, frame_head
from cubelake.model.api import Query
from cubelake.query import parse_request

routes = web.RouteTableDef()
PARSE_INLINE_BYTES = 8192
# A short range may be 100,000 values, and PROJ looks a reference system up on disk.
SLOW_TO_PARSE = re.compile("by|interval|crs", re.IGNORECASE)
LARGE_BODY_BYTES = 2 << 20  # larger ones take turns, which bounds the memory that they decode to
NO_TURN = contextlib.nullcontext()


@routes.post("/v1/extract")
async def extract(request: web.Request) -> web.StreamResponse:
    return await _answer(request, "values")


@routes.post("/v1/download")
async def download(request: web.Request) -> web.StreamResponse:
    return await _answer(request, "messages")


@routes.post("/v1/keys")
async def keys(request: web.Request) -> web.StreamResponse:
    return await _answer(request, "keys")


@routes.get("/v1/streams")
async def streams(request: web.Request) -> web.Response:
    authorize(request, "read")
    return reply(await request.app[GATEWAY].federation.listing())


@routes.post("/v1/cost")
async def cost(request: web.Request) -> web.Response:
    with contextlib.closing(await _new_answer(request, "cost")) as answer:
        await answer.open()
        return reply(await answer.cost())


def body_turn(request: web.Request, analyst: str) -> contextlib.AbstractAsyncContextManager[object]:
    """Large bodies are read a few at a time."""
    size, admission = request.content_length or MOST_JSON_BYTES, request.app[GATEWAY].admission
    return admission.large_bodies.turn(analyst, size) if size > LARGE_BODY_BYTES else NO_TURN


async def _new_answer(request: web.Request, want: Want) -> Answer:
    analyst = authorize(request, "read").subject
    gateway = request.app[GATEWAY]
    gateway.admission.refuse_if_strained(analyst)  # before it costs a parse, or a wait for one
    async with body_turn(request, analyst):
        query = await read_body(request, Query, MOST_JSON_BYTES)
        short = request.content.total_bytes < PARSE_INLINE_BYTES
        if short and not SLOW_TO_PARSE.search(str(query.request)):
            parsed = parse_request(query.request)
        else:
            parsed = await gateway.site.compute(parse_request, query.request)
    order = Order(parsed, want, analyst, query.partial or want == "cost")
    kind = ReducedAnswer if parsed.reduce and want != "keys" else Answer
    return kind(gateway.site, gateway.federation, gateway.admission, order)


async def _answer(request: web.Request, want: Want) -> web.StreamResponse:
    response = web.StreamResponse(headers={"Content-Type": CONTENT_TYPE})
    try:
        async with asyncio.timeout(request.app[GATEWAY].site.settings.request_deadline):
            with contextlib.closing(await _new_answer(request, want)) as answer:
                await answer.open()
                await response.prepare(request)
                outlet = ResponseOutlet(request, response)
                try:
                    end = await answer.relay(outlet)
                    note(outcome="partial" if end.missing else "ok", read_bytes=end.read_bytes)
                except CubelakeError as error:
                    note_failure(error)
                    outlet.write([frame_head(Failure(error.to_problem()))])
                await response.write_eof()
    except TimeoutError:
        if not response.prepared:
            raise Unavailable("the request passed its deadline") from None
        note(outcome="deadline")
        if request.transport:  # With no End frame, the client knows that it is cut short.
            request.transport.abort()
    return response
