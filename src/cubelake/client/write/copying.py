"""Copies a run or releases a copy, and takes that up again wherever it breaks off."""

import time

import msgspec

from cubelake.client.net.connection import Endpoint
from cubelake.client.net.exchange import GatewayLost
from cubelake.client.net.gateways import Endpoints, target
from cubelake.client.progress import Progress
from cubelake.errors import CubelakeError, Unavailable
from cubelake.protocol.api import Copied, CopyOrder, Released, ReleaseOrder

PATIENCE = 3600.0  # seconds without a further step, for a copy that has begun


def copy(gateways: Endpoints, site: str, order: CopyOrder, progress: Progress | None) -> Copied:
    total, moved = Copied(site), time.monotonic()

    def attempt(endpoint: Endpoint) -> Copied:
        nonlocal total, moved
        before = total
        with gateways.open(endpoint, "POST", "/v1/copies", msgspec.json.encode(order)) as exchange:
            for line in exchange.read_lines():
                done = msgspec.json.decode(line, type=Copied)
                total = _sum(before, done)
                if done.after != order.after:
                    order.after, moved = done.after, time.monotonic()
                if progress and (done.left or done.finished):
                    saved = total.fields + total.present
                    progress(saved + total.arrived, saved + total.left)
                if done.error:
                    raise CubelakeError.from_problem(done.error)
        if not total.finished:
            raise GatewayLost(f"lost the gateway {endpoint.url}")
        return total

    while True:
        try:
            return gateways.call(attempt, site=site, relayed=True)
        except Unavailable:
            if not total.sources or time.monotonic() > moved + PATIENCE:
                raise


def release(
    gateways: Endpoints, site: str, order: ReleaseOrder, progress: Progress | None
) -> Released:
    path, body = target("/v1/releases", site=site), msgspec.json.encode(order)

    def attempt(endpoint: Endpoint) -> Released:
        with gateways.open(endpoint, "POST", path, body) as exchange:
            for line in exchange.read_lines():
                done = msgspec.json.decode(line, type=Released)
                if done.error:
                    raise CubelakeError.from_problem(done.error)
                if progress and (done.left or done.finished):
                    progress(done.verified, done.verified + done.left)
                if done.finished:
                    return done
        raise GatewayLost(f"lost the gateway {endpoint.url}")

    return gateways.call(attempt, site=site, relayed=True)


def _sum(earlier: Copied, done: Copied) -> Copied:
    return msgspec.structs.replace(
        done,
        simulations=sorted({*earlier.simulations, *done.simulations}),
        sources=sorted({*earlier.sources, *done.sources}),
        steps=earlier.steps + done.steps,
        fields=earlier.fields + done.fields,
        bytes=earlier.bytes + done.bytes,
        present=earlier.present + done.present,
    )
