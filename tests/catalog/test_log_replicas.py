"""Which nodes are asked to sync an entry when a machine with many of them fails."""

import asyncio

import pytest

from cubelake.catalog.eras import Mark
from cubelake.catalog.log.log_replicas import LogReplicas
from cubelake.config import NodeConfig, Settings
from cubelake.errors import Unavailable
from cubelake.membership.nodes import Nodes
from cubelake.transport import Credentials, Peer

SILENCE = 0.01


@pytest.mark.parametrize("lost", [True, False], ids=["lost", "slow"])
def test_the_nodes_of_one_machine_are_not_awaited_one_after_another(monkeypatch, lost):
    credentials, settings, asked = Credentials(b"secret"), Settings(silence=SILENCE), []
    nodes = Nodes("kestrel", credentials, settings, background=None)
    nodes.log_copies, nodes.log_quorum = 3, 2
    for machine in "abcd":
        for disk in range(9):
            section = NodeConfig(
                name=f"{machine}{disk}", host="127.0.0.1", port=1, data="", domain=machine
            )
            nodes.add(section).up = True

    async def call(peer, *_):
        asked.append(peer.name)
        if peer.name.startswith("a"):
            await asyncio.sleep(2 * SILENCE)
            for disk in range(9 * lost):
                nodes.all[f"a{disk}"].close()
            raise Unavailable("no answer")

    monkeypatch.setattr(Peer, "call", call)
    for index in (1, 2):
        asyncio.run(LogReplicas(nodes, set).save_entry(1, Mark(index - 1, 0), b"entry"))
    assert asked == ["a0", "b0", "c0", "d0", "b0", "c0", "d0"]


def test_a_hung_node_gets_a_stand_in_and_is_then_avoided(monkeypatch):
    nodes, asked = Nodes("kestrel", Credentials(b"secret"), Settings(), background=None), []
    nodes.log_copies, nodes.log_quorum = 3, 2
    for name in "abcd":
        nodes.add(NodeConfig(name=name, host="127.0.0.1", port=1, data="")).up = True

    async def call(peer, *_):
        asked.append(peer.name)
        if peer.name == "a":
            await asyncio.Event().wait()

    monkeypatch.setattr(Peer, "call", call)
    for index in (1, 2):
        asyncio.run(LogReplicas(nodes, set).save_entry(1, Mark(index - 1, 0), b"entry"))
    assert asked == ["a", "b", "c", "d", "b", "c", "d"]
