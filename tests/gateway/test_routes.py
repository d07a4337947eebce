"""Calls to another site, one of whose two gateways has fallen silent."""

import asyncio

import pytest

from cubelake.errors import Unavailable
from cubelake.gateway.federation.routes import Route, Routes
from cubelake.host.process import Background
from cubelake.local import LocalCluster
from cubelake.membership.gateways import GatewayLink, Gateways, Greet, Presence
from cubelake.transport import Credentials


@pytest.fixture
def run(tmp_path, monkeypatch):
    """Runs a test on kestrel's routes and its links to orca. No heartbeat ever fails."""
    shape = {"sites": ["kestrel", "orca"], "gateways": 2, "settings": {"heartbeat": 0.05}}
    config, silent = LocalCluster(tmp_path).configure(**shape).config, set()

    async def beat(link, timeout):
        await asyncio.sleep(3600 * (link in silent))
        link.presence = Presence(1, True, None, (0, 0.0), 0, 0, 0)

    monkeypatch.setattr(GatewayLink, "beat", beat)
    monkeypatch.setattr("cubelake.transport.Peer.warm", lambda peer: None)

    async def main(test):
        background = Background()
        gateways = Gateways(config, "kestrel-gateway-1", Credentials(b"secret"), background, Greet)
        gateways.configure(config)
        links = gateways.by_site["orca"]
        await asyncio.gather(*(link.tried.wait() for link in links))
        try:
            await test(Routes(gateways), links, silent)
        finally:
            background.cancel()

    return lambda test: asyncio.run(main(test))


def test_only_the_first_call_tries_the_silent_gateway(run):
    async def test(routes, links, silent):
        tried = []

        async def attempt(route):
            tried.append(route.link)
            await asyncio.sleep(3600 * (route.link in silent))

        silent.add(links[0])
        for _ in range(3):
            await routes.through_any("orca", attempt)
        assert tried == [links[0], links[1], links[1], links[1]]

    run(test)


def test_an_answer_leaves_a_silent_gateway_only_if_another_answers(run):
    async def test(routes, links, silent):
        route, batch = Route(routes, links[0]), asyncio.Future()
        silent.update(links)
        asyncio.get_running_loop().call_later(1, batch.set_result, None)
        await route.wait_for(batch, 0)
        silent.remove(links[1])
        await links[1].check()
        with pytest.raises(Unavailable, match="silent"):
            await route.wait_for(asyncio.Future(), 0)

    run(test)
