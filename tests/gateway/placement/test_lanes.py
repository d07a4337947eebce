import random
from collections import Counter

import pytest

from cubelake.gateway.ingest.placing.lanes import MOST_LANES, Lanes, LastSaved

SHARED = 429
LANE = 64


def groups(lanes):
    return {
        frozenset(v for v, own in lanes.of.items() if own is lane) for lane in lanes.of.values()
    }


@pytest.mark.parametrize(
    ("variables", "size", "count"),
    [(8, 100, 8), (40, 100, 32), (256, 100, 64), (4200, 100, MOST_LANES), (200, 1, 4), (8, 1, 1)],
)
def test_variables_that_shared_a_volume_share_a_lane_in_any_order(variables, size, count):
    first, later = Lanes(LANE, SHARED), Lanes(LANE, SHARED)
    for variable in range(variables):
        first.add(variable, size, LastSaved())
    assert len(groups(first)) == count
    volumes = {lane: number for number, lane in enumerate(dict.fromkeys(first.of.values()), 1)}
    for variable in random.Random(0).sample(range(variables), variables):
        later.add(variable, size, LastSaved(volumes[first.of[variable]], variables * size))
    assert groups(later) == groups(first)
    assert all(later.of[v].continues == volumes[lane] for v, lane in first.of.items())


def test_small_fields_from_many_volumes_join_one_lane():
    lanes = Lanes(LANE, SHARED)
    for variable in range(20):
        lanes.add(variable, 1, LastSaved(1 + variable, 20))
    assert len(groups(lanes)) == 1


def test_large_fields_from_one_volume_part_and_only_one_keeps_its_nodes():
    lanes = Lanes(LANE, SHARED)
    for variable in range(8):
        lanes.add(variable, 100, LastSaved(5, 800))
    assert Counter(lane.continues for lane in set(lanes.of.values())) == {5: 1, 0: 7}
