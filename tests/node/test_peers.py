import pytest

from cubelake.node.calls import SourceNode
from cubelake.node.connections import Connections
from cubelake.transport import Credentials
from cubelake.transport.bulk_channel import Carrier


@pytest.mark.parametrize("node", ["", "machine"])
def test_a_deposit_is_not_fetched_on_connections_from_before_its_node_restarted(node, monkeypatch):
    monkeypatch.setattr(Carrier, "is_open", lambda _: True)
    connections, source = (
        Connections(Credentials(b"secret")),
        SourceNode("n2", "127.0.0.1", 1, node),
    )

    def carrier_for(incarnation):
        carriers = connections.to_process(source, incarnation).peer.carriers
        carriers.give_back(carrier := carriers.take())
        return carrier

    before = carrier_for(1)
    assert carrier_for(1) is before
    assert carrier_for(2) is not before


def test_a_node_s_disks_share_a_connection_that_follows_its_name():
    connections = Connections(Credentials(b"secret"))

    def peer(disk, node):
        return connections.to(SourceNode(disk, "127.0.0.1", 1, node), "small").peer

    assert peer("a 1", "old") is peer("b 2", "old") is not peer("a 1", "renamed")
