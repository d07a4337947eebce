"""`settle` goes by what it has seen, however long it took to look."""

import time

import pytest

from cubelake.cli.operating import upkeep
from cubelake.errors import Unavailable
from tests.lake import eventually


def test_a_slow_start_is_not_taken_for_calm(make_cluster, monkeypatch):
    cluster, open_lake = make_cluster(gateways=1), upkeep.open_lake
    cluster.kill(node := cluster.names(role="node")[0])
    eventually(lambda: not all(own["up"] for own in cluster.connect().status()["nodes"]))

    def slowly(*arguments):
        time.sleep(upkeep.CALM_FOR)
        return open_lake(*arguments)

    monkeypatch.setattr(upkeep, "open_lake", slowly)
    with pytest.raises(Unavailable, match=node):
        upkeep.settle.main([str(cluster.folder), "--timeout", "1"], standalone_mode=False)
