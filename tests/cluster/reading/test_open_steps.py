"""Nodes on hard disks serve a followed series from memory, until it is sealed."""

from datetime import datetime, timedelta
from urllib.request import Request, urlopen

import numpy as np

from cubelake.grib import decode
from cubelake.grib.synthetic import climate_field
from tests.lake import eventually


def test_a_followed_series_is_in_memory_until_it_is_sealed(make_cluster):
    settings = {"disk_operations": 400, "seal_after": 3600}
    cluster = make_cluster(sites=["orca"], gateways=1, nodes=3, settings=settings)
    lake, values = cluster.connect(), []

    def total(counter):
        return sum(node["counters"].get(counter, 0) for node in lake.status()["nodes"])

    def check_point():
        point = {"type": "timeseries", "points": [[48, 11]]}
        request = {"param": "2t", "expver": "r001", "date": "all", "feature": point}
        (series,) = lake.extract(request).series()
        assert series.values.tobytes() == np.array(values)[:, series.index].tobytes()
        return total("fields_from_memory") > 0

    for day in range(6):
        field = climate_field("icon", "2t", datetime(2020, 1, 1) + timedelta(day), nside=32)
        with lake.step(set={"expver": "r001"}) as step:
            step.put(field)
        values.append(decode(field))
        eventually(check_point)
    bearer = {"Authorization": f"Bearer {cluster.token}"}
    metrics = urlopen(Request(f"{cluster.url()}/metrics", headers=bearer)).read().decode()
    assert "# TYPE cubelake_node_open_steps_bytes gauge" in metrics
    assert total("open_steps_bytes") > 0
    lake.seal()
    eventually(lambda: total("open_steps_bytes") == 0)
    check_point()
