"""Routes that read: values, whole fields, keys and the listing."""

import asyncio
import contextlib
import re

import msgspec
import xxhash
from aiohttp import web

from cubelake.errors import BadRequest, CubelakeError, Missing, Outgrown, Unavailable
from cubelake.gateway.coordinator.answer import Answer
from cubelake.gateway.coordinator.joint_points import OwnPart
from cubelake.gateway.coordinator.reduced_answer import ReducedAnswer
from cubelake.gateway.coordinator.site_stream import SiteOrder
from cubelake.gateway.http.bodies import parse_query
from cubelake.gateway.http.common import (
    GATEWAY,
    MOST_JSON_BYTES,
    authorize,
    note,
    note_failure,
    read_bytes,
    read_query,
    reply,
    vouch,
)
from cubelake.gateway.http.outlet import ResponseOutlet
from cubelake.gateway.reading.calls import Keeping, Want
from cubelake.gateway.reading.packing import newer_variable_in
from cubelake.gateway.timing import lap, stopwatch
from cubelake.geometry.features import least_effort
from cubelake.host.process import request_id
from cubelake.protocol.answer import (
    CALENDARS_HEADER,
    CALL_HEADER,
    CHAINED_HEADER,
    CONTENT_TYPE,
    FILLED_IN_HEADER,
    FIRST_TILES,
    MAY_MOVE_HEADER,
    NEWEST_TILES,
    STRAYS_HEADER,
    TILES_HEADER,
    End,
    Failure,
    SiteResult,
    frame_head,
)
from cubelake.protocol.timings import Timings
from cubelake.scheduling.compute_pool import analyst
from cubelake.scheduling.effort import sizes_for
from cubelake.security.tokens import Identity
from cubelake.transport import LongLink

routes = web.RouteTableDef()
PARSE_INLINE_BYTES = 8192
# A short range may be 100,000 values, and PROJ looks a reference system up on disk.
# An escape may spell either, or the lines of YAML.
SLOW_TO_PARSE = re.compile(rb"by|interval|crs|\\", re.IGNORECASE)
LARGE_BODY_BYTES = 2 << 20  # larger ones take turns, which bounds the memory that they decode to
FRAMES = {"Content-Type": CONTENT_TYPE}
NO_TURN = contextlib.nullcontext()


class KeysQuery(msgspec.Struct):
    whole: bool = False  # whether it is judged as an extraction is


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
    reader, gateway = authorize(request, "read"), request.app[GATEWAY]
    async with gateway.admission.surveying(reader.subject):
        return reply(await gateway.summaries.listing(reader.sees))


@routes.post("/v1/cost")
async def cost(request: web.Request) -> web.Response:
    with contextlib.closing((await _open_answer(request, "cost"))[0]) as answer:
        return reply(answer.cost())


def body_turn(request: web.Request, analyst: str) -> contextlib.AbstractAsyncContextManager[object]:
    """Large bodies are read a few at a time."""
    size, admission = request.content_length or MOST_JSON_BYTES, request.app[GATEWAY].admission
    return admission.large_bodies.turn(analyst, size) if size > LARGE_BODY_BYTES else NO_TURN


def is_quick_to_parse(text: bytes | bytearray) -> bool:
    return len(text) < PARSE_INLINE_BYTES and not SLOW_TO_PARSE.search(text)


async def _open_answer(request: web.Request, want: Want) -> tuple[Answer, OwnPart | None]:
    """A request waits unread, so that a crowd of them costs little. It may get a joint answer."""
    reader, gateway = authorize(request, "read"), request.app[GATEWAY]
    gateway.isolation.require_over()
    if MAY_MOVE_HEADER in request.headers:
        gateway.lag.require_little(reader.subject)
    async with gateway.admission.opening(reader.subject) as opening:
        lap("admission")
        order = await _read_order(request, reader, want)
        lap("parsing")
        if order.may_be_large:
            gateway.admission.admit_large(opening)
        if part := await gateway.joint_points.join(order, opening):
            await vouch(request)
            return part.joint, part
        kind = ReducedAnswer if order.request.reduce and want != "keys" else Answer
        for size in sizes_for(least_effort(order.request.feature) + order.request.effort):
            if size != "small" and request.content.total_bytes <= LARGE_BODY_BYTES:
                opening.step_aside()  # It waits among its own size, and its analyst goes on.
            order = msgspec.structs.replace(order, size=size)
            answer = kind(gateway.coordinator, order)
            with contextlib.suppress(Outgrown):
                await answer.open()
                break
        note(size=size)
        try:
            await vouch(request)
        except BaseException:
            answer.close()
            raise
        gateway.joint_points.note(order, answer)
        return answer, None


async def _read_order(request: web.Request, reader: Identity, want: Want) -> SiteOrder:
    async with body_turn(request, reader.subject):
        body = await read_bytes(request, MOST_JSON_BYTES)
        if is_quick_to_parse(body):
            parsed, partial = parse_query(body)
        else:
            parsed, partial = await request.app[GATEWAY].threads.run_anywhere(parse_query, body)
    if parsed.reduce and want == "values" and TILES_HEADER not in request.headers:
        raise BadRequest(
            "this client is too old to read the answer to `reduce`: upgrade it with pip, and the"
            " same program will work. Other programs can ask for format=json, csv or netcdf"
        )
    if want == "values" and getattr(parsed.feature, "awaits_valid_cells", False):
        raise BadRequest("`nearest: valid` needs a newer client, or format=json, csv or netcdf")
    partial = partial or want == "cost"
    whole = want == "keys" and read_query(request, KeysQuery).whole
    terms = parsed, want, reader.subject, partial, reader.sees, _newest_tiles(request)
    may_fill_in = FILLED_IN_HEADER in request.headers
    keeping = _keeping(request, reader.subject)
    return SiteOrder(*terms, whole=whole, may_fill_in=may_fill_in, keeping=keeping)


def _keeping(request: web.Request, subject: str) -> Keeping | None:
    """A call's name means something only among its analyst's."""
    if not (name := request.headers.get(CALL_HEADER)):
        return None
    call = xxhash.xxh3_64_hexdigest(ascii((subject, name)).encode())
    return Keeping(f"{call}.", CHAINED_HEADER in request.headers)


def _refuse_strays(missing: list[Missing]) -> None:
    if strays := [entry for entry in missing if "point" in entry.key]:
        raise BadRequest(
            f"{len(strays):,} of the points are outside a regional grid, the first being"
            f" {strays[0]}. This client is too old to read an answer with such points: upgrade it"
            " with pip, or leave them out. Other programs can ask for format=json, csv or netcdf"
        )


def _refuse_calendars(results: list[SiteResult]) -> None:
    if variable := newer_variable_in(results):
        raise BadRequest(
            f"these fields are dated by CF's calendar {variable.calendar}, and this client is too"
            " old to read that: upgrade it with pip. Other programs can ask for format=json, csv"
            " or netcdf"
        )


def _newest_tiles(request: web.Request) -> int:
    try:
        return min(max(int(request.headers[TILES_HEADER]), FIRST_TILES), NEWEST_TILES)
    except (KeyError, ValueError):
        return FIRST_TILES


def _end_of(answer: Answer, end: End) -> End:
    timings = Timings(stopwatch.get().stop().seconds, answer.site_timings())
    end.request_id, end.timings = request_id.get(), timings
    note(outcome="partial" if end.missing else "ok", read_bytes=end.read_bytes, timings=timings)
    return end


async def _relay(answer: Answer, outlet: ResponseOutlet) -> End | None:
    try:
        await answer.relay(outlet)
        outlet.write([frame_head(end := _end_of(answer, answer.end()))])
    except CubelakeError as error:
        note_failure(error)
        outlet.write([frame_head(Failure(error.to_problem()))])
        return None
    return end


async def _answer(request: web.Request, want: Want) -> web.StreamResponse:
    response: web.StreamResponse | None = None
    end: End | None
    try:
        async with asyncio.timeout(request.app[GATEWAY].settings.request_deadline):
            answer, part = await _open_answer(request, want)
            try:
                if want == "values" and STRAYS_HEADER not in request.headers:
                    _refuse_strays(answer.cost().missing)
                if CALENDARS_HEADER not in request.headers:
                    _refuse_calendars(answer.site_results())
                if (frames := part.frames if part else answer.whole()) is not None:
                    end = _end_of(answer, part.end if part else answer.end())
                    body = b"".join([*frames, frame_head(end)])  # in one write with its headers
                    response = web.Response(body=body, headers=FRAMES)
                    if link := LongLink.under(request.transport):
                        link.before_sending(len(body))
                    await response.prepare(request)
                else:
                    await answer.wait_for_place()
                    note(timings=Timings(sites=answer.site_timings()))
                    await (response := web.StreamResponse(headers=FRAMES)).prepare(request)
                    end = await _relay(answer, ResponseOutlet(request, response))
                await response.write_eof()
                if end and want != "keys":
                    told = [one for one in answer.site_results() if one.site in end.sites]
                    sizes = request.writer.output_size, end.site_bytes
                    request.app[GATEWAY].tally.count(analyst.get(), told, *sizes)
            finally:
                answer.close()
    except TimeoutError:
        if response is None:
            raise Unavailable("the request passed its deadline") from None
        note(outcome="deadline")
        if request.transport:  # With no End frame, the client knows that it is cut short.
            request.transport.abort()
    return response
