"""A site that is silent while EDR looks for a collection, and back by the time it is queried."""

import asyncio
from types import SimpleNamespace

from cubelake.frontends.edr.collections import Collections, Listed
from cubelake.frontends.edr.queries import read_order
from cubelake.gateway.listing.directory import LiveFields
from cubelake.protocol.simulations import SiteState
from tests.frontends.test_edr import FORECAST


class WithoutOrca(Collections):
    async def list(self, projects):
        sites = [SiteState("kestrel", True, None), SiteState("orca", False, None)]
        return Listed(LiveFields(sites, {}), {})


def test_the_empty_answer_names_the_site(http):
    unknown = asyncio.run(WithoutOrca(SimpleNamespace()).for_query(FORECAST, True, ()))
    order = read_order("position", {"coords": "POINT(0 0)", "partial": "true"}, unknown, "")
    got = http.post("/v1/extract?format=covjson", data=order.body).json()
    assert got["cubelake:partial"] and not got["coverages"]
    assert {(m["site"], m["reason"]) for m in got["cubelake:missing"]} == {("orca", "unreachable")}
