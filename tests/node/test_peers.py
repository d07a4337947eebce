import contextlib

import pytest
import uvloop

from cubelake.local.ports import reserve_port
from cubelake.node.calls import SourceNode, all_disks_of
from cubelake.node.connections import Connections
from cubelake.transport import Call, Credentials, Server


class Hello(Call[None]):
    pass


@pytest.mark.parametrize("node", ["", "machine"])
def test_a_deposit_is_not_fetched_on_connections_from_before_its_node_restarted(node):
    async def hear(call, body):
        return None

    async def scenario():
        credentials, port = Credentials(b"secret"), reserve_port()
        connections, source = Connections(credentials), SourceNode("n2", "127.0.0.1", port, node)
        server = Server("n2", credentials, {Hello: hear})
        server.serve(all_disks_of(node), {})
        await server.start("127.0.0.1", port)

        async def opened_by(incarnation):
            before = set(server.connections)
            await connections.to_process(source, incarnation).call(Hello(), large_reply=True)
            return len(server.connections - before)

        with contextlib.closing(server):
            assert [await opened_by(incarnation) for incarnation in (1, 1, 2)] == [1, 0, 1]

    uvloop.run(scenario())


def test_a_node_s_disks_share_a_connection_that_follows_its_name():
    connections = Connections(Credentials(b"secret"))

    def peer(disk, node):
        return connections.to(SourceNode(disk, "127.0.0.1", 1, node), "small").peer

    assert peer("a 1", "old") is peer("b 2", "old") is not peer("a 1", "renamed")
