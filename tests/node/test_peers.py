from cubelake.node.calls import SourceNode
from cubelake.node.shards.gathering import Peers
from cubelake.transport import Credentials


def test_a_deposit_is_not_fetched_on_connections_from_before_its_node_restarted():
    peers, source = Peers(Credentials(b"secret"), "n1", None), SourceNode("n2", "127.0.0.1", 1)
    before = peers.to_process(source, 1)
    assert peers.to_process(source, 1) is before
    assert peers.to_process(source, 2) is not before
