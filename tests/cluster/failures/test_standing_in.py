"""A machine with several disks stands in for a dead one, and every value stays exact."""

import numpy as np

from cubelake.node.shards.file import Shard
from tests.lake import BOX, Simulation, eventually, is_mended

DAYS = range(8)


def test_a_stand_in_gives_the_same_values_though_a_helper_is_damaged_too(make_cluster):
    settings = {"sealing": True, "repair_after": 3600, "lane_step_bytes": 1}
    cluster = make_cluster(nodes=4, disks=3, settings=settings)
    lake, runs = cluster.connect(), [Simulation(f"a{n:03}", nside=16) for n in range(8)]
    for run in runs:
        lake.ingest(run.steps(DAYS))
    places = np.random.default_rng(0).uniform([-80, 0], [80, 359], (12, 2)).tolist()
    features = [BOX, *({"type": "timeseries", "points": [place]} for place in places)]

    def values():
        every = {"expver": [run.expver for run in runs]}
        answers = (lake.extract(runs[0].request(DAYS, feature=one) | every) for one in features)
        return [series.values.tobytes() for answer in answers for series in answer.series()]

    expected = values()
    lake.seal()
    eventually(lambda: is_mended(lake))
    assert values() == expected
    cluster.kill("kestrel-node-1")
    eventually(lambda: sum(not disk["up"] for disk in lake.status()["nodes"]) == 3)
    assert values() == expected
    assert values() == expected  # The first read had to open the parity shards.
    paths = sorted((cluster.folder / "data").glob("kestrel-node-2-*/**/*.shard"))
    assert len({path.parent for path in paths}) > 1
    for path in paths:
        shard = Shard(path, int(path.stem))
        with path.open("r+b") as file:
            file.seek(shard.body_at)
            file.write(b"\xa5" * shard.info.length)
    assert values() == expected
