"""A point's values cross links in few bytes, unless the client is too old for that."""

import pytest

from cubelake.client.net import exchange
from cubelake.errors import BadRequest
from tests.lake import Simulation

POINT = {"type": "position", "points": [[30, 10]]}
DAYS = range(150)


@pytest.fixture(scope="module")
def ask(shared_cluster):
    lake, simulation = shared_cluster.connect(), Simulation("ptil")
    lake.ingest([simulation.field(day) for day in DAYS], "orca")
    return lambda days: lake.extract(simulation.request(days, ["2t"]), feature=POINT)


@pytest.mark.parametrize(
    ("name", "value", "compact"),
    [("NEWEST_TILES", 99, True), ("NEWEST_TILES", "x", False), ("TILES_HEADER", "Other", False)],
)
def test_the_encoding_follows_the_client(ask, monkeypatch, name, value, compact):
    usual, fixed = ask(DAYS), ask(DAYS[:1]).site_bytes
    assert (usual.site_bytes - fixed) / len(DAYS) <= 3.5
    monkeypatch.setattr(exchange, name, value)
    other = ask(DAYS)
    assert (
        next(iter(other.series())).values.tobytes() == next(iter(usual.series())).values.tobytes()
    )
    assert ((other.site_bytes - fixed) / len(DAYS) < 7) == compact


def test_a_client_of_the_first_release_is_told_to_upgrade_for_a_reduction(
    ask, shared_cluster, monkeypatch
):
    monkeypatch.setattr(exchange, "TILES_HEADER", "Other")
    request = Simulation("ptil").request(DAYS, ["2t"])
    with pytest.raises(BadRequest, match=r"too old.*upgrade it with pip"):
        shared_cluster.connect().extract(request, feature=POINT, reduce="overall-max")
