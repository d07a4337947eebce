"""Orders that take long and are repeated until done: to copy a run, release a copy, or seal."""

import time
from collections.abc import Iterable

import msgspec

from cubelake.client.net.connection import Endpoint
from cubelake.client.net.exchange import GatewayLost
from cubelake.client.net.gateways import Endpoints, target
from cubelake.client.progress import Progress
from cubelake.errors import CubelakeError, Unavailable
from cubelake.protocol.api import Copied, CopyOrder, Released, ReleaseOrder
from cubelake.protocol.status import SealProgress

PATIENCE = 3600.0  # seconds without a further step, for a copy that has begun
LOOK_EVERY = 0.25
OBSTACLE_WAIT = 60.0  # A node that is restarting is waited for.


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


def seal_sites(gateways: Endpoints, sites: Iterable[str], timeout: float | None) -> None:
    """Repeats an order to seal until each site has carried it out."""

    def order(site: str, before: int | None) -> SealProgress:
        name = gateways.site_named(site)
        return gateways.json(SealProgress, "POST", "/v1/admin/seal", {"before": before}, name)

    began = time.monotonic()
    left = {site: order(site, None) for site in sites}
    moved = dict.fromkeys(left, began)
    stuck = []
    while left:
        time.sleep(LOOK_EVERY)
        for site, last in list(left.items()):
            left[site], now = (progress := order(site, last.before)), time.monotonic()
            if progress.waiting != last.waiting or not progress.obstacle:
                moved[site] = now
            if not (progress.waiting or last.waiting):
                del left[site]
                stuck += [f"{site} cannot seal {progress.obstacle}"] * bool(progress.stuck)
            elif now - moved[site] > OBSTACLE_WAIT or (timeout and now - began > timeout):
                why = f": {progress.obstacle}" if progress.obstacle else ""
                raise Unavailable(f"{site} has {progress.waiting:,} volumes left to seal{why}")
    if stuck:
        raise Unavailable("; ".join(stuck))
