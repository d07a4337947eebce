"""When a heartbeat that fails makes a peer count as down, and when one counts as up again."""

import asyncio
from types import SimpleNamespace

import pytest

from cubelake.config import Settings
from cubelake.errors import Unavailable
from cubelake.membership.link import Link
from cubelake.runtime import Runtime
from cubelake.transport import Credentials, Peer

TICK = 0.01  # seconds, in which the times below are counted


@pytest.mark.parametrize(
    ("before", "first_half", "second_half", "stays_up"),
    [
        (0.5, 0, 0, False),  # It was killed.
        (0.5, 1.25, 1.25, False),  # It is silent.
        (38, 0, 0, True),  # This process was paused, and wakes to a connection that is closed.
        (0.5, 2.6, 0, True),  # It was paused, and its timer fires before the reply is read.
    ],
)
def test_a_pause_of_this_process_gives_the_peer_one_more_heartbeat(
    monkeypatch, before, first_half, second_half, stays_up
):
    clock, settings = SimpleNamespace(now=0.0), Settings(heartbeat=0.5 * TICK, silence=2.5 * TICK)
    monkeypatch.setattr(Runtime, "monotonic", staticmethod(lambda: clock.now * TICK))
    link = Link(Peer("orca-gateway-1", "127.0.0.1", 1, Credentials(b"secret")), [], settings)
    link.up = True

    async def fail(timeout):
        clock.now += first_half
        await asyncio.sleep(timeout)
        clock.now += second_half
        raise Unavailable("no answer")

    link.beat = fail
    for is_up in stays_up, False:
        clock.now += before
        asyncio.run(link.check())
        assert link.up == is_up


def test_status_shows_a_gateway_as_up_before_the_next_heartbeat(make_cluster):
    cluster = make_cluster(gateways=2, start=False, settings={"heartbeat": 600})
    late = "kestrel-gateway-2"
    cluster.start(*cluster.names(role="node"))
    cluster.start("kestrel-gateway-1")
    assert [link["up"] for link in cluster.call("GET", "/v1/status")["links"]] == [False]
    cluster.start(late)
    assert [link["up"] for link in cluster.call("GET", "/v1/status")["links"]] == [True]
