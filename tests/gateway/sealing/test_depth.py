"""A long series of cubes lies in few, deep stripes, however it was written."""

import numpy as np

from cubelake.bench.layout import true_size_settings
from cubelake.bench.load import numbered_archives
from cubelake.gateway.upkeep.sealing import plan
from cubelake.gateway.upkeep.sealing.plan import Unit
from cubelake.node.shards.file import Shard

VOLUME = 32 << 30


def layers(count, first=1):
    return [Unit(1000 + n, (n,), 32, 32 * 10**8, 1) for n in range(first, first + count)]


def test_shallow_stripes_wait_until_they_fill_a_deep_one_or_no_more_come():
    assert plan.to_deepen(layers(31), VOLUME, 10, has_ended=False) == []
    assert plan.to_deepen(layers(40)[::-1], VOLUME, 10, has_ended=False) == layers(32)
    assert plan.to_deepen(layers(5), VOLUME, 10, has_ended=True) == layers(5)
    assert plan.to_deepen(layers(1), VOLUME, 10, has_ended=True) == []


def test_a_deep_stripe_is_not_merged_again():
    deep = Unit(2000, tuple(range(1, 33)), 1024, 1024 * 10**8, 32)
    assert plan.to_deepen([deep, *layers(3, 33)], VOLUME, 10, has_ended=True) == layers(3, 33)


def test_months_in_any_order_with_many_variables_end_in_one_sheet_a_variable(make_cluster):
    shape = {"nside": 8, "packing": "noisy-16", "models": ("icon",), "params": ("2t",)}
    (archive,) = numbered_archives(1, variables=40, **shape)
    settings = true_size_settings(archive.cells) | {"sealed_form": "cubes", "sealing": True}
    cluster, days = make_cluster(nodes=4, settings=settings), np.arange(120)
    with cluster.connect() as lake:
        for month in (2, 0, 3, 1):
            steps = [
                archive.step("icon", archive.date(d)) for d in range(30 * month, 30 * month + 30)
            ]
            lake.ingest(b"".join(message for step in steps for message in step), schedule="24h")
            lake.seal()
        point = {"type": "timeseries", "points": [[50, 10]]}
        (series,) = lake.extract({"param": "2t", "date": "all"}, feature=point).series()
    assert np.array_equal(series.values, archive.values("icon", "2t", days, series.index))
    paths = {path.stem: path for path in cluster.folder.glob("data/*/v1/volumes/*.shard")}
    heads = [Shard(path, int(name)).sealed for name, path in paths.items()]
    assert sorted(head.fields for head in heads) == [120] * 24 + [240] * 8
    assert sum(len(head.head.sheets) for head in heads) == 40
    assert all(head.head.sheets["tile_order"].all() for head in heads)
