"""Routes that change what the lake holds."""

import asyncio
import functools
from collections.abc import AsyncIterator, Callable
from typing import Any, Literal

import msgspec
import xxhash
from aiohttp import web

from cubelake.errors import BadRequest, Unavailable
from cubelake.gateway.assembly import Gateway
from cubelake.gateway.http.common import (
    GATEWAY,
    authorize,
    confirm,
    note,
    read_body,
    read_bytes,
    read_query,
    reply,
)
from cubelake.gateway.ingest.fields import Terms
from cubelake.gateway.runs.amending import Target
from cubelake.gateway.runs.calls import StepQuery
from cubelake.model.field import UNDATED_KEY
from cubelake.protocol.api import (
    IDEMPOTENCY_KEY,
    NO_SUPERSEDE,
    Declaration,
    Description,
    Extension,
    Publication,
    Reinstatement,
    RestartOrder,
    Withdrawal,
)
from cubelake.protocol.areas import AREAS_PATH, ComparedAreas, OwnAreas
from cubelake.protocol.deposits import LARGEST
from cubelake.query import parse_request
from cubelake.security import tokens

routes = web.RouteTableDef()
MOST_HEADER_BYTES = 4 << 20
MOST_AREAS_BYTES = 1 << 20


class AtSite(msgspec.Struct, forbid_unknown_fields=True):
    site: str | None = None

    def check(self, gateway: Gateway) -> None:
        here = gateway.site_name
        if self.site is not None and gateway.routes.check_site(self.site) != here:
            urls = ", ".join(gateway.gateways.config.urls()[self.site])
            raise BadRequest(f"this gateway is at {here}; {self.site} is reached at {urls}")


class IngestQuery(AtSite):
    mode: Literal["files", "step"] = "files"
    stream: str | None = None
    expires: str | None = None
    part: int | None = None
    of: int | None = None
    share: int = 0
    set: list[str] = []
    supersede: bool = False  # It is refused, with what to call instead.
    attempt: int | None = None
    replace: bool = False
    dry_run: bool = False
    schedule: str | None = None
    project: str | None = None
    rescued: bool = False  # The fields are from a file that a rescue saved.


class PermitQuery(IngestQuery):
    bytes: int = 0


@routes.post("/v1/ingest")
async def ingest(request: web.Request) -> web.Response:
    writer = authorize(request, "write")
    gateway, query = request.app[GATEWAY], read_query(request, IngestQuery)
    terms = _terms(request, query, writer)
    gateway.isolation.require_over()
    chunks = _chunks(request, gateway.settings.abandon_after)
    return reply(await gateway.ingest.save(chunks, terms, query.schedule))


@routes.post("/v1/ingest/permits")
async def permit_deposit(request: web.Request) -> web.Response:
    """The body is the field's message without its values."""
    writer, query = authorize(request, "write"), read_query(request, PermitQuery)
    terms = _terms(request, query, writer)
    if not 0 < query.bytes <= LARGEST:
        raise BadRequest(f"`bytes` is the field's size, from 1 to {LARGEST:,}")
    header = bytes(await read_bytes(request, MOST_HEADER_BYTES))
    return reply(await request.app[GATEWAY].ingest.permit(header, query.bytes, terms))


@routes.post(AREAS_PATH)
async def compare_areas(request: web.Request) -> web.Response:
    authorize(request, "write")
    read_query(request, AtSite).check(gateway := request.app[GATEWAY])
    own = await read_body(request, OwnAreas, MOST_AREAS_BYTES)
    return reply(ComparedAreas(await gateway.grid_files.has_other_areas(own)))


@routes.post("/v1/restarts")
async def restart(request: web.Request) -> web.Response:
    writer, gateway = authorize(request, "write"), request.app[GATEWAY]
    read_query(request, AtSite).check(gateway)
    return reply(await gateway.restarter.restart(await read_body(request, RestartOrder), writer))


@routes.post("/v1/expiry")
async def extend(request: web.Request) -> web.Response:
    writer = authorize(request, "write")
    gateway, site = request.app[GATEWAY], read_query(request, AtSite).site
    extension = await read_body(request, Extension)
    by_sequence = extension.first != 1 or extension.last is not None
    if isinstance(extension.stream, str):
        steps = StepQuery(extension.stream, None, extension.first, extension.last, writer.sees)
    elif by_sequence:
        raise BadRequest("`first` and `last` go with a name. In a selector, give dates")
    else:
        steps = _selected(extension.stream, writer)
    site = site or (gateway.site_name if by_sequence else None)  # Each site counts its own.
    expires = gateway.ingest.expiry(extension.expires)
    return reply(await gateway.amender.extend(Target(steps, site, _permit(writer)), expires))


@routes.post("/v1/withdrawals")
async def withdraw(request: web.Request) -> web.Response:
    writer = authorize(request, "write")
    order = await read_body(request, Withdrawal)
    target = target_of(request, order.selector, writer)
    return reply(await request.app[GATEWAY].withdrawer.withdraw(target, order, writer))


@routes.post("/v1/reinstatements")
async def reinstate(request: web.Request) -> web.Response:
    writer = authorize(request, "write")
    order = await read_body(request, Reinstatement)
    target = target_of(request, order.selector, writer)
    return reply(await request.app[GATEWAY].withdrawer.reinstate(target, order, writer))


@routes.post("/v1/schedules")
async def declare(request: web.Request) -> web.Response:
    writer = authorize(request, "write")
    order = await read_body(request, Declaration)
    steps, schedule = steps_named(order.simulation, writer), order.schedule
    text = schedule if isinstance(schedule, str) else msgspec.json.encode(schedule).decode()
    return reply(await request.app[GATEWAY].declarer.declare(steps, text, writer))


@routes.post("/v1/descriptions")
async def describe(request: web.Request) -> web.Response:
    writer = authorize(request, "write")
    order = await read_body(request, Description)
    steps = steps_named(order.simulation, writer)
    return reply(await request.app[GATEWAY].declarer.describe(steps, order, writer))


@routes.post("/v1/publications")
async def publish(request: web.Request) -> web.Response:
    writer = authorize(request, "write")
    asked = (await read_body(request, Publication)).simulation
    site = read_query(request, AtSite).site
    done = await request.app[GATEWAY].publisher.publish(steps_named(asked, writer), site, writer)
    note(published=done.simulations)
    return reply(done)


def _permit(writer: tokens.Identity) -> Callable[[str], None]:
    return functools.partial(tokens.require, writer, "write")


def target_of(request: web.Request, given: dict[str, Any] | str, writer: tokens.Identity) -> Target:
    return Target(steps_named(given, writer), read_query(request, AtSite).site, _permit(writer))


def _hashed(writer: tokens.Identity, key: str | None) -> int:
    return xxhash.xxh3_64_intdigest(ascii((writer.subject, key)).encode()) if key else 0


def _terms(request: web.Request, query: IngestQuery, writer: tokens.Identity) -> Terms:
    query.check(request.app[GATEWAY])
    if query.supersede:
        raise BadRequest(NO_SUPERSEDE)
    if malformed := [pair for pair in query.set if "=" not in pair]:
        raise BadRequest(f"`set` takes KEY=VALUE, not {malformed[0]!r}")
    overrides = dict(pair.split("=", 1) for pair in query.set)
    is_open = query.project == tokens.NO_PROJECT  # It then acts as a writer who is in none.
    return Terms(
        query.expires,
        query.stream,
        overrides,
        query.mode == "step",
        query.part,
        query.of,
        None if is_open else query.project,
        () if is_open else writer.sees,
        _hashed(writer, request.headers.get(IDEMPOTENCY_KEY)),
        query.attempt,
        query.replace,
        query.dry_run,
        is_open and writer.sees != (),
        is_open,
        has_rescued=query.rescued,
        writer=writer,
        share=query.share,
    )


def steps_named(given: dict[str, Any] | str, writer: tokens.Identity) -> StepQuery:
    if isinstance(given, str):
        return StepQuery(given, projects=writer.sees)
    return _selected(given, writer)


def _selected(selector: dict[str, Any], writer: tokens.Identity) -> StepQuery:
    request = parse_request(selector)
    if request.feature or request.reduce or request.as_of or not (request.keys or request.streams):
        raise BadRequest(
            "a selector gives a simulation's keys or `source`, and no feature or `as_of`"
        )
    if UNDATED_KEY in request.keys and request.keys[UNDATED_KEY].every:
        raise BadRequest(
            "`undated=all` selects the dated fields too, so nothing was changed. List the values"
            " of `undated` that `keys` shows, or leave the key out to select both kinds"
        )
    return StepQuery(request=request, projects=writer.sees)


async def _chunks(request: web.Request, time_limit: float) -> AsyncIterator[bytes]:
    while True:
        try:
            async with asyncio.timeout(time_limit):
                chunk = await request.content.readany()
        except TimeoutError:
            raise Unavailable(f"nothing came for {time_limit:g} s; send the step again") from None
        except web.RequestPayloadError as error:
            raise BadRequest("the upload's body is malformed or cut short") from error
        await confirm(request)
        if not chunk:
            return
        yield chunk
