"""Reductions of sealed fields, and while nodes and fields are lost."""

from datetime import datetime, timedelta

import numpy as np
import pytest

import cubelake
from cubelake.grib.synthetic import climate_field
from tests.lake import COPIES, counter, eventually, volume_files
from tests.reductions.definition import check

DAYS = [datetime(2001, 1, 1) + timedelta(n) for n in range(31)]
AFRICA = {"type": "polygon", "shape": [[-35, 20], [5, 8], [15, -17], [37, 0], [30, 32], [11, 51]]}


def test_sealed_fields_give_the_same_bits_with_a_shard_gone(make_cluster):
    cluster = make_cluster(nodes=5)
    lake, request = cluster.connect(), {"param": "2t", "date": "all", "feature": AFRICA}
    lake.ingest(climate_field("icon", "2t", day, nside=256) for day in DAYS[:4])
    north = request | {"feature": {"type": "boundingbox", "points": [[-10, -180], [90, 180]]}}

    area_of_p90 = [{"time": "p90", "period": "all"}, {"area": "sum"}]

    def answers():
        asked = [(north, "area-mean"), (north, "area-max"), (request, area_of_p90)]
        return [lake.extract(own, reduce=how).series()[0].values.tobytes() for own, how in asked]

    before = answers()
    lake.seal()
    assert answers() == before
    nodes = cluster.names(role="node")
    assert not check(lake, request, "area-mean").partial
    eventually(lambda: sum(counter(lake, node, "summed_fields") for node in nodes))
    for lost in (nodes[:2], nodes[2:4]):
        cluster.kill(*lost)
        assert answers() == before
        cluster.start(*lost)


def test_a_field_that_turns_out_lost_starts_another_round(make_cluster):
    cluster = make_cluster(sites=("kestrel", "orca"), nodes=1, copies=1, settings=COPIES)
    lake, fields = cluster.connect(), [climate_field("icon", "2t", day, nside=8) for day in DAYS]
    for start, stop in ((0, 10), (10, 20)):  # Short streams are read through their byte indexes.
        lake.ingest(fields[start:stop], "kestrel", stream=f"from{start}")
    lake.ingest(fields[20:], "orca")
    lake.ingest(fields[3:4], "orca", stream="twin")
    request = {"param": "2t", "date": "all", "feature": AFRICA}
    whole = lake.extract(request, reduce="area-mean/monthly-std").series()[0].values

    def spoil(field):
        for path in volume_files(cluster, "kestrel-node-1"):
            if (at := path.read_bytes().find(field)) >= 0:
                with path.open("r+b") as file:
                    file.seek(at + 200)
                    file.write(bytes(len(field) - 200))

    spoil(fields[3])
    assert np.array_equal(check(lake, request, "area-mean/monthly-std").series()[0].values, whole)
    spoil(fields[14])
    with pytest.raises(cubelake.Incomplete):
        lake.extract(request, reduce="area-mean/monthly-std")
    result = check(lake, request, "area-mean/monthly-std", partial=True)
    assert {each.reason for each in result.missing} == {"lost", "incomplete"}
    assert (result.series()[0].steps.tolist(), result.series()[0].whole.tolist()) == ([30], [False])
