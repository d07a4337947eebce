"""Which nodes are asked to sync an entry when some fall silent meanwhile."""

import asyncio

from cubelake.catalog.witnesses import Witnesses
from cubelake.config import NodeConfig, Settings
from cubelake.errors import Unavailable
from cubelake.membership.nodes import NodeLink, Nodes
from cubelake.transport import Credentials, Peer


def test_the_nodes_of_a_lost_machine_are_not_awaited_one_after_another(monkeypatch):
    credentials, settings, asked = Credentials(b"secret"), Settings(), []
    nodes = Nodes(credentials, settings, background=None)
    nodes.copies, nodes.least_copies = 3, 2
    for machine in "abcd":
        for disk in range(9):
            section = NodeConfig(
                name=f"{machine}{disk}", host="127.0.0.1", port=1, data="", domain=machine
            )
            nodes.all[section.name] = NodeLink(section, credentials, settings)
            nodes.all[section.name].up = True

    async def call(peer, *_):
        asked.append(peer.name)
        if peer.name.startswith("a"):
            for disk in range(9):
                nodes.all[f"a{disk}"].close()
            raise Unavailable("silent")

    monkeypatch.setattr(Peer, "call", call)
    asyncio.run(Witnesses(nodes, set).save_entry(1, 1, b"entry"))
    assert asked == ["a0", "b0", "c0", "d0"]
