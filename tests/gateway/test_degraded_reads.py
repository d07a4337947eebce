"""Where reads go while a shard's node is down, and what is expected of the one that stands in."""

import asyncio
import itertools
from collections import Counter
from types import SimpleNamespace

import numpy as np

from cubelake.catalog.state.rows import Stripe, Volume
from cubelake.gateway.locator import Locator
from cubelake.gateway.reading.fetching.fanout import NOBODY, Fanout
from cubelake.membership.waits import Verdict
from cubelake.node.calls import Read
from cubelake.sealed.head import WHOLE_GRID
from tests.gateway.paper_machines import DISKS, Site
from tests.gateway.placement.paper_site import A_POINT, PaperSite

DATA, STRIPES, STEPS = 4, 10, 1000


async def send_points(count, down=(), slow=()):
    """All lie in the first shard, and none is answered. Returns each one's calls and patience."""
    site = PaperSite(6)
    stripe = Stripe(DATA, 0, (), tuple(WHOLE_GRID * n // DATA for n in range(1, DATA)), 1)
    for number in range(1, STRIPES + 1):
        volume = Volume(tuple(site.nodes.by_disk), 1, None, fields=STEPS, stripe=stripe)
        site.state.put_volume(number, volume)
    for node in site.nodes.all.values():
        node.reads = SimpleNamespace(begin=lambda *_: asyncio.Future())
        node.reads.peer = node.reads
    for node in site.nodes.holding(down):
        node.up = False
    site.nodes.waits.verdict = lambda **_: Verdict(
        0.1, dict.fromkeys(site.nodes.holding(slow), 1), []
    )
    call = Read("values", b"", np.array([0, 1]).tobytes(), grid_cells=1000)
    fanout = Fanout(site, site.nodes, Locator(site, site.nodes, None), None, call, A_POINT)
    slices = np.array([(n + 1, 0, 0, STEPS, 1, n * STEPS) for n in range(STRIPES)])
    sent = [fanout._sender.send_all(fanout._assign(slices, NOBODY), NOBODY) for _ in range(count)]
    return sent, sent[0][0].pending.due - sent[0][0].began


def test_a_rebuild_is_given_the_time_of_a_read_of_each_data_shard():
    ([plain],), usual_patience = asyncio.run(send_points(1))
    ([rebuild],), patience = asyncio.run(send_points(1, down=["n0"]))
    assert round(rebuild.costs[0] / plain.costs[0]) == DATA
    assert patience > 3 * usual_patience


def test_a_slow_disk_is_gone_round_only_if_the_others_can_rebuild_its_shard():
    for down, is_asked in (["n1"], False), (["n1", "n2"], True):
        ([sent],), _ = asyncio.run(send_points(1, down, slow=["n0"]))
        assert ([node.name for node in sent.parts] == ["n0"]) == is_asked


def test_one_disk_rebuilds_all_of_a_point_and_the_disks_take_turns():
    sent, _ = asyncio.run(send_points(20, down=["n0"]))
    calls = Counter(node.name for one in itertools.chain(*sent) for node in one.parts)
    assert calls == {f"n{number}": 4 for number in range(1, 6)}


def test_one_machine_rebuilds_all_of_a_point_whichever_of_its_disks_have_the_stripes():
    async def scene():
        site, calls = Site(machines=6, data=DATA, gateways=1), []
        site.stripes = [[DISKS * at + (at + n) % DISKS for at in range(6)] for n in range(DISKS)]
        site._begin = lambda disk, call, bundling=None, plain=site._begin: (
            calls.append(call) or plain(disk, call)
        )
        site._gateways = [site._gateway(1)]
        site.kill(0)
        await site.ask("a point", cell=0)
        return calls

    call, *_ = asyncio.run(scene())
    assert call.read.holders and len(call.parts) == DISKS
