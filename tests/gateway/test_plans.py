import asyncio

from cubelake.gateway.reading.planning.plans import KEPT_FOR, Plans
from cubelake.query import parse_request
from cubelake.runtime import runtime
from tests.simulations.paper import NAME, Site


def test_a_plan_is_kept_while_it_is_used_and_no_longer(monkeypatch):
    site, plans, now = Site("orca"), Plans("orca", 1000), [0.0]
    monkeypatch.setattr(runtime(), "monotonic", lambda: now[0])
    site.save(0, 1)
    view = site.view

    def slices_after(seconds):
        now[0] += seconds
        return asyncio.run(plans.plan(view, parse_request({"expver": NAME}))).slices

    first = slices_after(0)
    assert slices_after(KEPT_FOR - 1) is slices_after(KEPT_FOR - 1) is first
    assert slices_after(KEPT_FOR + 1) is not first
