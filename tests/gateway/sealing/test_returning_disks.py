"""What a repair notes of a stripe whose disks come up while it runs."""

import asyncio
from types import SimpleNamespace
from unittest.mock import AsyncMock, MagicMock

import pytest

from cubelake.catalog.state.rows import Stripe, Volume
from cubelake.gateway.upkeep.losses import LossRecord
from cubelake.gateway.upkeep.sealing import repair
from cubelake.node.calls import ShardReport
from cubelake.placement import SealedLayout
from tests.gateway.sealing.test_decisions import REBOOTING, site

DISKS = ("n0", "n1", "n2", "n3")


@pytest.mark.parametrize(
    ("holders", "late", "returns_in"),
    [(DISKS, DISKS[1:], "asking"), (DISKS[:1], DISKS[3:], "filling")],
)
def test_it_counts_no_fault_by_what_it_knew_before(monkeypatch, holders, late, returns_in):
    down, losses, nodes, locator = set(late), LossRecord(), MagicMock(by_disk={}), MagicMock()
    nodes.answering = lambda disks: {disk: None for disk in disks if disk not in down}
    nodes.health = lambda: site(4, **dict.fromkeys(down, REBOOTING))
    locator.holders_of = lambda *_: down.clear()

    async def inspect(nodes, number, asked):
        if returns_in == "asking":
            down.clear()
        infos = {disk: SimpleNamespace(index=at, mark=9) for at, disk in enumerate(holders)}
        return {disk: ShardReport(infos.get(disk), 0) for disk in asked}

    monkeypatch.setattr(repair, "inspect", inspect)
    stripe = Stripe(2, 0, (1,), shard_bytes=64, mark=9)
    view = MagicMock(volumes={7: Volume(DISKS, 1, None, stripe=stripe)})
    strays = MagicMock(adopt_copies=AsyncMock())
    parts = nodes, locator, AsyncMock(), strays, losses, MagicMock()
    repairer = repair.StripeRepairer(MagicMock(view=view), *parts)
    losses.note_faulty(7, lacking := len(DISKS) - len(holders))
    for _ in range(2):
        asyncio.run(repairer.repair(7, SealedLayout(DISKS, 2)))
        assert losses.summary(view).faulty_copies == lacking
