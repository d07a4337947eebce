"""Gives each request an id, one line in the log, and its place in the metrics."""

import asyncio
import contextlib

from aiohttp import web
from aiohttp.typedefs import Handler

from cubelake.gateway.http.common import GATEWAY, facts
from cubelake.host.process import log_facts, request_id
from cubelake.runtime import runtime

HUNG_UP = 499  # as nginx has it: the client left before it was answered
POLLED = {"/v1/health", "/metrics"}  # logged only when they are refused


@web.middleware
async def observe(request: web.Request, handler: Handler) -> web.StreamResponse:
    request_id.set(runtime().random_name(6))
    metrics, began = request.app[GATEWAY].metrics, runtime().monotonic()
    noted: dict[str, object] = {}
    facts.set(noted)
    status = HUNG_UP
    metrics.running.inc()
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
        metrics.running.dec()
        _record(request, status, runtime().monotonic() - began, noted)


def _record(request: web.Request, status: int, seconds: float, noted: dict[str, object]) -> None:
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
