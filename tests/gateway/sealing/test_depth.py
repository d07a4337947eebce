"""A long series of cubes lies in few, deep stripes, however it was written."""

import numpy as np

from cubelake.bench.load import numbered_archives, true_size_settings
from cubelake.gateway.upkeep.sealing import plan
from cubelake.gateway.upkeep.sealing.plan import Unit
from cubelake.node.shards.file import Shard
from tests.gateway.sealing.test_on_a_cluster import check_all, files, node, stored
from tests.lake import Simulation, eventually, is_mended, total
from tests.skipping import BRIEF, SkippingCluster

VOLUME = 32 << 30
RUN, DAYS = Simulation(nside=8), range(8 * 32)
SMALL_VOLUMES = {"volume_bytes": 200_000, "seal_after": 3600, "abandon_after": 3600}


def layers(count, first=1):
    return [Unit(1000 + n, (n,), 32, 32 * 10**8, 32) for n in range(first, first + count)]


def test_shallow_stripes_wait_until_they_fill_a_deep_one_or_no_more_come():
    assert plan.to_deepen(layers(31), VOLUME, 10, has_ended=False) == []
    assert plan.to_deepen(layers(40)[::-1], VOLUME, 10, has_ended=False) == layers(32)
    assert plan.to_deepen(layers(5), VOLUME, 10, has_ended=True) == layers(5)
    assert plan.to_deepen(layers(1), VOLUME, 10, has_ended=True) == []


def test_volumes_that_closed_early_still_make_a_stripe_of_a_thousand_steps():
    short = [unit._replace(fields=20, depth=20) for unit in layers(60)]
    assert plan.to_deepen(short, VOLUME, 10, has_ended=False) == short[:51]


def test_a_deep_stripe_is_not_merged_again():
    deep = Unit(2000, tuple(range(1, 33)), 1024, 1024 * 10**8, 1024)
    assert plan.to_deepen([deep, *layers(3, 33)], VOLUME, 10, has_ended=True) == layers(3, 33)


def test_months_in_any_order_with_many_variables_end_in_one_sheet_a_variable(make_cluster):
    shape = {"nside": 8, "packing": "noisy-16", "models": ("icon",), "params": ("2t",)}
    (archive,) = numbered_archives(1, variables=40, **shape)
    settings = true_size_settings(archive.cells) | {"sealing": True}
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


def test_one_stripe_that_fits_beside_no_other_does_not_hold_up_the_rest():
    odd = [Unit(2000 + n, (n,), 700, 7 * 10**10, 700) for n in (1, 2)]
    assert plan.to_deepen([*odd, *layers(12, 3)], VOLUME, 10, has_ended=False) == [
        odd[1],
        *layers(10, 3),
    ]


def test_a_deep_shard_fits_into_the_room_that_is_kept_for_sealing():
    wide = [unit._replace(bytes=4 * unit.bytes) for unit in layers(32)]
    assert plan.to_deepen(wide, VOLUME, 4, has_ended=False) == wide
    assert plan.to_deepen(wide, VOLUME, 1, has_ended=False) == wide[:9]
    assert plan.to_deepen(wide, VOLUME, 1, has_ended=False, small_disks=True) == wide[:6]


def stripes(cluster):
    infos = {path.stem: Shard(path, int(path.stem)).info for path in files(cluster)}
    return sorted((info.fields, info.depth) for info in infos.values())


def test_a_merge_copies_layers_without_a_node_and_past_damage(make_cluster):
    cluster = make_cluster(nodes=7, settings=SMALL_VOLUMES | {"scrub_pause": 3600})
    lake = cluster.connect()
    lake.ingest(RUN.steps(range(len(DAYS) + 1)))
    eventually(lambda: len(files(cluster)) == 8 * 6 and total(lake, "sealed_bytes"))
    eventually(lambda: len(files(cluster, "*.data")) == 3)
    first, *others = (path for path in files(cluster) if Shard(path, int(path.stem)).info.index < 2)
    with first.open("r+b") as file:
        file.seek(first.stat().st_size // 2)
        file.write(b"rot" * 100)
    home = next(path.parts[-4] for path in others if path.parts[-4] != first.parts[-4])
    cluster.kill(home)
    eventually(lambda: lake.seal() or (2 * len(DAYS), len(DAYS)) in stripes(cluster))
    assert total(lake, "merged_bytes") == len(RUN.steps(DAYS))
    check_all(lake, RUN, DAYS)


def test_a_deep_stripe_loses_what_has_expired_and_only_a_cut_layer_is_sealed_again(make_cluster):
    settings = SMALL_VOLUMES | {"abandon_after": 3}
    cluster = make_cluster(SkippingCluster, nodes=4, settings=settings)
    lake, kept = cluster.connect(), DAYS[2 * 32 + 10 :]
    lake.ingest(RUN.steps(DAYS[: kept[0]]), expires=BRIEF)
    lake.ingest(RUN.steps(kept), expires="9d")
    lake.seal()
    assert stripes(cluster) == [(2 * len(DAYS), len(DAYS))]
    full, sealed = stored(cluster), total(lake, "sealed_bytes")
    cluster.expire_brief_steps()
    eventually(lambda: lake.seal() or stripes(cluster) == [(2 * len(kept), len(kept))])
    assert total(lake, "sealed_bytes") - sealed == len(RUN.steps(kept[:22]))
    assert stored(cluster) < 0.8 * full
    check_all(lake, RUN, kept)
    cluster.kill(node(1))
    check_all(lake, RUN, kept)
    cluster.start(node(1))
    eventually(lambda: is_mended(lake))


def test_a_volume_that_expires_out_of_a_shared_layer_fails_no_job(make_cluster):
    settings = SMALL_VOLUMES | {"abandon_after": 3, "volume_bytes": 8_000_000}
    cluster = make_cluster(SkippingCluster, nodes=4, settings=settings)
    lake = cluster.connect()
    for first in range(0, 32, 8):
        lake.ingest(RUN.steps(range(first, first + 8)), expires="9d" if first else BRIEF)
        lake.seal()
    lake.ingest(RUN.steps(range(32, 96)), expires="9d")
    eventually(lambda: lake.seal() or stripes(cluster) == [(2 * 96, 96)])
    cluster.expire_brief_steps()
    eventually(lambda: lake.seal() or sum(fields for fields, _ in stripes(cluster)) == 2 * 88)
    assert "could not seal" not in cluster.processes.log("kestrel-gateway-1").read_text()
    check_all(lake, RUN, range(8, 96))


def test_layers_that_are_sealed_side_by_side_still_merge_in_their_order(make_cluster):
    shape = {"nside": 8, "packing": "noisy-16", "models": ("icon",), "params": ("2t",)}
    (archive,) = numbered_archives(1, **shape)
    cluster = make_cluster(nodes=6, settings=true_size_settings(archive.cells) | {"sealing": True})
    with cluster.connect() as lake:
        steps = [archive.step("icon", archive.date(day)) for day in range(3 * 1024)]
        lake.ingest(b"".join(message for step in steps for message in step))
        lake.seal()
    paths = {int(path.stem): path for path in cluster.folder.glob("data/*/v1/volumes/*.shard")}
    stripes = sorted(Shard(path, number).info.volumes for number, path in paths.items())
    volumes = [number for stripe in stripes for number in stripe]
    assert len(stripes) == 3
    assert volumes == sorted(volumes)
