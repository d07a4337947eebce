"""Whole fields of large cubes through real processes: each node decodes its own part."""

import functools
import operator

import pytest

from tests.gateway.sealing.test_on_a_cluster import ON_DEMAND, WIDE, files, node
from tests.lake import Simulation, counters

PARAM, LAYER = ["2t"], 32


class Large(Simulation):
    field = functools.cache(Simulation.field)


RUN = Large(nside=128)


@pytest.fixture(scope="module")
def site(make_module_cluster):
    settings = ON_DEMAND | {"repair_after": 3600, "scrub_rate": 1}
    cluster = make_module_cluster(nodes=6, settings=settings)
    with cluster.connect() as lake:
        lake.ingest(RUN.steps(range(4 * LAYER), PARAM))
        lake.seal()
        yield cluster, lake


def check_whole(lake, days):
    whole = lake.download(RUN.request(days, PARAM)).messages()
    assert list(map(bytes, whole)) == [RUN.field(day, "2t") for day in days]


def test_a_loop_over_a_layer_decodes_it_once_and_where_it_lies(site):
    _, lake = site
    before = counters(lake, "decoded_bytes")  # Sealing may have merged stripes by decoding them.
    for day in range(4, 12):
        check_whole(lake, [day])
    RUN.check(lake.extract(RUN.request([5], PARAM, feature=WIDE)), [5], PARAM)
    layer_bytes = len(RUN.steps(range(LAYER), PARAM))
    decoded = sorted(map(operator.sub, counters(lake, "decoded_bytes"), before))
    assert decoded[2] > layer_bytes / 8
    assert sum(decoded) < 1.3 * layer_bytes


def test_fields_come_whole_past_dead_paused_and_damaged_shards(site):
    cluster, lake = site
    cluster.pause(node(2))
    check_whole(lake, [LAYER, LAYER + 1])
    cluster.resume(node(2))
    cluster.kill(node(1))
    for path in files(cluster):
        if node(3) in str(path):
            with path.open("r+b") as file:
                file.seek(path.stat().st_size // 2)
                file.write(bytes(200_000))
    check_whole(lake, range(2 * LAYER, 2 * LAYER + 3))
    cluster.kill(node(3))
    check_whole(lake, [4 * LAYER - 1])
    RUN.check(lake.extract(RUN.request([99], PARAM, feature=WIDE)), [99], PARAM)
