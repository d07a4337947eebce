"""What an operator would look at before calling a site recovered."""

import time
from collections.abc import Callable

import msgspec

from cubelake import CubelakeError
from cubelake.client import Lake
from cubelake.protocol.status import SiteStatus

RECOVERY = 120.0  # seconds that a site may take to recover, once a fault is over


def site_status(lake: Lake) -> SiteStatus:
    return msgspec.convert(lake.status(), SiteStatus)


def site_complaint(lake: Lake, *, repaired: bool) -> str | None:
    """Why the entry site is not well. Calls take turns, so ask once for each of its gateways."""
    for _ in lake.sites[lake.site]:
        try:
            document = lake.status()
        except CubelakeError as error:
            return str(error)
        status = msgspec.convert(document, SiteStatus)
        counts = {
            "unavailable catalog": int(not status.catalog.available),
            "nodes down": sum(not node.up for node in status.nodes),
        }
        if repaired:
            counts["missing copies"] = status.missing_copies
            counts["repairs waiting"] = status.repairs_waiting
            counts["lost fields"] = document.get("lost_fields", 0)
            counts["failing jobs"] = len(document.get("failing_jobs", []))
            counts["damaged volumes"] = sum(node.damaged_volumes for node in status.nodes)
        if any(counts.values()):
            return f"{status.gateway} reports " + ", ".join(
                f"{count} {what}" for what, count in counts.items() if count
            )
    return None


def await_no_complaint(complain: Callable[[], str | None]) -> str | None:
    """The last complaint, if there is still one after RECOVERY."""
    deadline = time.monotonic() + RECOVERY
    while (complaint := complain()) and time.monotonic() < deadline:
        time.sleep(0.25)
    return complaint
