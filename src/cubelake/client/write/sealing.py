"""Repeats an order to seal until each site has carried it out."""

import time
from collections.abc import Iterable

from cubelake.client.net.gateways import Endpoints
from cubelake.errors import Unavailable
from cubelake.protocol.status import SealProgress

LOOK_EVERY = 0.25
OBSTACLE_WAIT = 60.0  # A node that is restarting is waited for.


def seal_sites(gateways: Endpoints, sites: Iterable[str], timeout: float | None) -> None:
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
