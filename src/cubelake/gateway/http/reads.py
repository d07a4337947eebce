"""Routes that read: values, whole fields, keys and the listing."""

import asyncio
import contextlib
from collections.abc import Sequence

from aiohttp import web

from cubelake.errors import CubelakeError, Unavailable
from cubelake.gateway.http.common import GATEWAY, authorize, read_body, reply
from cubelake.gateway.reading.answer import Answer
from cubelake.gateway.reading.shares import Want
from cubelake.model.answer import CONTENT_TYPE, Buffer, Failure, frame_head
from cubelake.model.api import Query
from cubelake.query import parse_request

routes = web.RouteTableDef()
PARSE_INLINE_BYTES = 8192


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


async def _answer(request: web.Request, want: Want) -> web.StreamResponse:
    authorize(request, "read")
    gateway = request.app[GATEWAY]
    site, query = gateway.site, await read_body(request, Query)
    if request.content.total_bytes < PARSE_INLINE_BYTES:
        parsed = parse_request(query.request)
    else:
        parsed = await site.compute(parse_request, query.request)
    response = web.StreamResponse(headers={"Content-Type": CONTENT_TYPE})
    answer = Answer(site, gateway.federation, parsed, want, query.partial)
    try:
        async with asyncio.timeout(site.settings.request_deadline):
            with contextlib.closing(answer):
                await answer.open()
                await response.prepare(request)
                await _relay(answer, response)
    except TimeoutError:
        if not response.prepared:
            raise Unavailable("the request passed its deadline") from None
        if request.transport:  # With no End frame, the client knows that it is cut short.
            request.transport.abort()
    return response


async def _relay(answer: Answer, response: web.StreamResponse) -> None:
    turn = asyncio.Lock()

    async def send(buffers: Sequence[Buffer]) -> None:
        async with turn:  # One write, so that a cancellation never cuts a frame.
            await response.write(buffers[0] if len(buffers) == 1 else b"".join(buffers))

    try:
        await answer.relay(send)
    except CubelakeError as error:
        await send([frame_head(Failure(error.to_problem()))])
    await response.write_eof()
