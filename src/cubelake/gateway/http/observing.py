"""Gives each request an id, a stopwatch, one line in the log, and its place in the metrics."""

import asyncio
import contextlib
import functools
from urllib.parse import quote

from aiohttp import web
from aiohttp.typedefs import Handler

from cubelake.gateway.http.common import GATEWAY, facts
from cubelake.gateway.timing import Stopwatch, stopwatch
from cubelake.host.process import log_facts, request_id
from cubelake.protocol.timings import Timings
from cubelake.runtime import runtime

HUNG_UP = 499  # as nginx has it: the client left before it was answered
POLLED = {"/v1/health", "/metrics"}  # logged only when they are refused
SLOW_REQUEST = 0.25  # seconds, from which its line in the log says where they went
IN_HEADER = "opening", "link", "freshness", "planning", "reading"  # Proxies refuse long headers.
_as_token = functools.cache(functools.partial(quote, safe=""))  # of a site's name


@web.middleware
async def observe(request: web.Request, handler: Handler) -> web.StreamResponse:
    request_id.set(runtime().random_name(6))
    stopwatch.set(watch := Stopwatch())
    metrics = request.app[GATEWAY].metrics
    noted: dict[str, object] = {}
    facts.set(noted)
    status = HUNG_UP
    metrics.running += 1
    try:
        response = await handler(request)
        status = response.status
        with contextlib.suppress(ConnectionError):  # Sent here, so that its time and bytes count.
            await response.prepare(request)
            await response.write_eof()
        return response
    except web.HTTPException as answer:
        status = answer.status
        raise
    except asyncio.CancelledError:
        noted.setdefault("outcome", "hung_up")
        raise
    except ConnectionError:  # aiohttp would log it as the gateway's own failure.
        noted.setdefault("outcome", "hung_up")
        if request.transport:
            request.transport.abort()
        return web.Response(status=HUNG_UP)
    finally:
        metrics.running -= 1
        _record(request, status, watch.stop().seconds, noted)


def add_id_and_timings(response: web.StreamResponse) -> None:
    """The phases are those that have ended before the body begins."""
    response.headers["X-Request-Id"] = request_id.get()
    if not (watch := stopwatch.get(None)):  # aiohttp has refused it before any middleware.
        return
    metrics = [f"{phase};dur={own * 1e3:.2f}" for phase, own in watch.stop().seconds.items()]
    if isinstance(timings := facts.get().get("timings"), Timings):
        metrics += [
            f"{_as_token(site)}.{phase};dur={own.seconds[phase] * 1e3:.2f}"
            for site, own in timings.sites.items()
            for phase in IN_HEADER
            if phase in own.seconds
        ]
    response.headers["Server-Timing"] = ", ".join(metrics)


def _where_time_went(phases: dict[str, float], timings: object) -> dict[str, object]:
    """At the entry gateway, and at the site for which it waited longest."""
    line: dict[str, object] = {}
    if isinstance(timings, Timings) and (site := timings.last_site()):
        phases = Timings(phases, {site: timings.sites[site]}).seconds()
        line = {"last_site": site, "last_machine": timings.last_machine()}
    return line | {"timings": {phase: round(seconds, 4) for phase, seconds in phases.items()}}


def _record(
    request: web.Request, status: int, phases: dict[str, float], noted: dict[str, object]
) -> None:
    seconds, timings = phases["total"], noted.pop("timings", None)
    if seconds >= SLOW_REQUEST:
        noted |= _where_time_went(phases, timings)
    # The route's pattern and never the URL, which is the caller's text and may hold anything.
    resource = request.match_info.route.resource
    route, outcome = resource.canonical if resource else "unknown", str(noted.pop("outcome", "ok"))
    received, sent = request.content.total_bytes, request.writer.output_size
    request.app[GATEWAY].metrics.count_request(route, status, outcome, seconds, received, sent)
    if route not in POLLED or outcome not in ("ok", "unavailable"):
        line = {
            "route": route,
            "status": status,
            "outcome": outcome,
            "seconds": round(seconds, 4),
            "received": received,
            "sent": sent,
            "client": request.remote,
        }
        log_facts("request", line | noted)
