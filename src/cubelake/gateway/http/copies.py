"""The routes that copy a run, mirror it and release a copy, and tell how far they have come."""

import asyncio
from collections.abc import Coroutine
from typing import Any

import msgspec
from aiohttp import web

from cubelake.errors import CubelakeError
from cubelake.gateway.http.common import (
    GATEWAY,
    authorize,
    note,
    note_failure,
    read_body,
    read_query,
    reply,
)
from cubelake.gateway.http.writes import AtSite, steps_named, target_of
from cubelake.protocol.api import JSON_LINES, Copied, CopyOrder, Released, ReleaseOrder
from cubelake.protocol.mirrors import MirrorOrder
from cubelake.scheduling.tasks import abandon

routes = web.RouteTableDef()
LINE_PAUSE = 1.0


@routes.post("/v1/copies")
async def copy(request: web.Request) -> web.StreamResponse:
    writer, gateway = authorize(request, "write"), request.app[GATEWAY]
    read_query(request, AtSite).check(gateway)
    order = await read_body(request, CopyOrder)
    gateway.isolation.require_over()
    steps, done = steps_named(order.selector, writer), Copied(gateway.site_name, after=order.after)
    try:
        work = gateway.copier.copy(steps, order.expires, writer.subject, done)
        return await _report(request, work, done)
    finally:
        note(copied=done.simulations, fields=done.fields)


@routes.post("/v1/releases")
async def release(request: web.Request) -> web.StreamResponse:
    writer, gateway = authorize(request, "write"), request.app[GATEWAY]
    order, done = await read_body(request, ReleaseOrder), Released()
    target = target_of(request, order.selector, writer)
    try:
        work = gateway.releaser.release(target, writer, done, dry_run=order.dry_run)
        return await _report(request, work, done)
    finally:
        note(released=done.simulations, fields=done.fields)


async def _report(
    request: web.Request, job: Coroutine[Any, Any, None], done: Copied | Released
) -> web.StreamResponse:
    """The job ends if the caller leaves. A failure after the first line is in the last."""
    response = web.StreamResponse(headers={"Content-Type": JSON_LINES})
    work, is_last = asyncio.create_task(job), False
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
    return response


class MirrorQuery(msgspec.Struct, forbid_unknown_fields=True):
    id: str


@routes.post("/v1/mirrors")
async def order_mirror(request: web.Request) -> web.Response:
    writer, gateway = authorize(request, "write"), request.app[GATEWAY]
    read_query(request, AtSite).check(gateway)
    order = await read_body(request, MirrorOrder)
    mirror = await gateway.mirrors.order(order, steps_named(order.selector, writer), writer)
    note(mirror=mirror.id)
    return reply(mirror)


@routes.get("/v1/mirrors")
async def list_mirrors(request: web.Request) -> web.Response:
    reader, gateway = authorize(request, "read"), request.app[GATEWAY]
    asked = read_query(request, AtSite)
    await gateway.catalog.current()
    if asked.site and (account := (await gateway.accounts.views()).get(asked.site)):
        return reply(gateway.mirrors.in_account(account, reader))
    asked.check(gateway)
    return reply(await gateway.mirrors.listing(reader))


@routes.delete("/v1/mirrors")
async def end_mirror(request: web.Request) -> web.Response:
    writer, gateway = authorize(request, "write"), request.app[GATEWAY]
    mirror = await gateway.mirrors.end(read_query(request, MirrorQuery).id, writer)
    note(mirror=mirror.id)
    return reply(mirror)
