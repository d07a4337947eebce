"""The site's time, as a gateway works it out from its nodes' heartbeats."""

import asyncio

import pytest

from cubelake.config import NodeConfig, Settings
from cubelake.membership.nodes import Nodes
from cubelake.node.calls import Vitals
from cubelake.runtime import Runtime
from cubelake.transport import Credentials, Peer

EPOCH = 1e9


@pytest.mark.parametrize(
    ("before_reading", "after_reading", "set_by"), [(0, 1.5, 0), (1.5, 0, 0), (0, 0, -9), (0, 0, 9)]
)
def test_a_slow_heartbeat_moves_no_clock(monkeypatch, before_reading, after_reading, set_by):
    now, nodes = [0.0], Nodes("kestrel", Credentials(b"secret"), Settings(), background=None)
    monkeypatch.setattr(Runtime, "monotonic", staticmethod(lambda: now[0]))
    monkeypatch.setattr(Runtime, "wall_time", staticmethod(lambda: EPOCH + now[0]))
    monkeypatch.setattr(Peer, "warm", lambda _: None)

    def beat_all(before, after, offset):
        async def beat(node, _):
            now[0] += before
            node.vitals = Vitals(1, EPOCH + now[0] + offset, 0, 0, 0, [], {})
            now[0] += after

        for node in nodes.all.values():
            node._beat = beat
            asyncio.run(node.check())

    for name in "abc":
        nodes.add(NodeConfig(name=name, host="127.0.0.1", port=1, data=""))
    beat_all(0, 0, 0)
    beat_all(before_reading, after_reading, set_by)
    assert nodes.now() == nodes.passed_by_most() == EPOCH + now[0] + set_by
