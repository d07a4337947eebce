"""Where reads go while a shard's node is down, and what is expected of the one that stands in."""

import asyncio
import itertools
from collections import Counter
from types import SimpleNamespace

import numpy as np

from cubelake.catalog.state.tables import Stripe, Volume
from cubelake.flow.overload import Backlog
from cubelake.gateway.locator import Locator
from cubelake.gateway.reading.fetching.fanout import NOBODY, Fanout
from cubelake.node.calls import Read
from cubelake.sealed.head import WHOLE_GRID
from tests.gateway.placement.paper_site import A_POINT, PaperSite

DATA, STRIPES, STEPS = 4, 10, 1000


async def send_points(count, *, down):
    """All lie in the first shard, and none is answered. Returns each one's calls and patience."""
    site = PaperSite(6)
    stripe = Stripe(DATA, 0, (), tuple(WHOLE_GRID * n // DATA for n in range(1, DATA)), 1)
    for number in range(1, STRIPES + 1):
        volume = Volume(tuple(site.nodes.by_disk), 1, None, fields=STEPS, stripe=stripe)
        site.state.put_volume(number, volume)
    for node in site.nodes.all.values():
        node.reads = SimpleNamespace(begin=lambda *_: asyncio.Future())
    site.nodes.by_disk["n0"].up = not down
    call = Read("values", b"", np.array([0, 1]).tobytes(), grid_cells=1000)
    fanout = Fanout(
        site, site.nodes, Locator(site, site.nodes, None), None, Backlog(), call, A_POINT
    )
    slices = np.array([(n + 1, 0, 0, STEPS, 1, n * STEPS) for n in range(STRIPES)])
    sent = [
        [fanout._send(node, own, NOBODY) for node, own in fanout._assign(slices, NOBODY).items()]
        for _ in range(count)
    ]
    return sent, fanout._hedging(sent[0][0]).delay


def test_a_rebuild_is_given_the_time_of_a_read_of_each_data_shard():
    ([plain],), usual_patience = asyncio.run(send_points(1, down=False))
    ([rebuild],), patience = asyncio.run(send_points(1, down=True))
    assert round(rebuild.cost / plain.cost) == DATA
    assert patience > 3 * usual_patience


def test_one_disk_rebuilds_all_of_a_point_and_the_disks_take_turns():
    sent, _ = asyncio.run(send_points(20, down=True))
    calls = Counter(one.node.name for one in itertools.chain(*sent))
    assert calls == {f"n{number}": 4 for number in range(1, 6)}
