"""The janitor gives aprons and zones to stripes that were stored without them."""

import asyncio
from types import SimpleNamespace

from cubelake.catalog.rules.apply import apply
from cubelake.catalog.state.rows import Stripe, Volume
from cubelake.errors import Unavailable
from cubelake.gateway.locator import Locator
from cubelake.gateway.upkeep.sealing.zoning import Zoning
from tests.gateway.placement.paper_site import PaperSite

ZONES = [8, 18], [12, 22]


def test_a_stripe_gets_its_zones_once_each_shard_has_its_apron_and_is_then_left_alone():
    site, fitted, failing = PaperSite(4), [], {"n1"}

    def add(number, stripe):
        site.state.put_volume(number, Volume(tuple(site.nodes.by_disk), 1, None, stripe=stripe))
        site.state.tables.next_volume = number + 1

    def control_of(disk):
        async def ask(call, timeout):
            if disk in failing:
                raise Unavailable("it is silent")
            fitted.append((call.stripe, disk))
            return ZONES

        return SimpleNamespace(ask=ask)

    async def propose(record):
        apply(site.state, record)

    def zoned_after_a_turn():
        fitted.clear()
        asyncio.run(zoning.catch_up())
        stripes = {number: volume.stripe for number, volume in site.view.volumes.items()}
        return [
            n for n, one in stripes.items() if one and (list(one.cuts), list(one.ends)) == ZONES
        ]

    for disk, node in site.nodes.by_disk.items():
        node.control = control_of(disk)
    site.propose, stored = propose, Stripe(3, 0, (), (10, 20), shard_bytes=1)
    zoning = Zoning(site, site.nodes, Locator(site, site.nodes, None))
    for number, stripe in enumerate([stored, None, Stripe(1, 0, shard_bytes=1), Stripe(3, 0)], 1):
        add(number, stripe)
    assert zoned_after_a_turn() == []
    failing.clear()
    assert zoned_after_a_turn() == [1] and sorted(fitted) == [(1, "n0"), (1, "n1")]
    assert zoned_after_a_turn() == [1] and not fitted
    add(4, stored)  # It was still being sealed.
    add(5, stored)
    assert zoned_after_a_turn() == [1, 4, 5]
