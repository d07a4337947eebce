"""A point's values cross links in few bytes, unless the client is too old for that."""

import pytest

from cubelake.client.net import exchange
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
