"""A copy of a live field goes only when the others are sound, and can then be had back."""

import math
import re
import shutil
from urllib.request import Request, urlopen

import pytest

from cubelake.grib import scan
from cubelake.node.storage.removal import list_aside
from tests.lake import Simulation, eventually, is_mended, volume_files

RUN = Simulation(nside=32)
QUIET = {"scrub_rate": 1.0, "sealing": False, "abandon_after": 0.5, "repair_after": 1.0}


def nodes_of(lake):
    return {node["name"]: node for node in lake.status()["nodes"]}


def replace_a_holder(cluster, lake):
    """Returns the holder, which is stopped and still has its copies, and the new holders."""
    eventually(lambda: is_mended(lake))
    away = max(nodes_of(lake).values(), key=lambda node: node["volumes"])["name"]
    cluster.stop(away)
    eventually(lambda: not nodes_of(lake)[away]["volumes"] and is_mended(lake))
    return away, [name for name, node in nodes_of(lake).items() if node["volumes"]]


def test_a_surplus_copy_that_is_the_last_sound_one_mends_the_others(make_cluster):
    """They rot unnoticed, so their tables and the catalog say that all is well."""
    cluster = make_cluster(nodes=4, settings=QUIET | {"scrub_pause": 600})
    lake = cluster.connect()
    lake.ingest(RUN.steps(range(3)))
    away, holders = replace_a_holder(cluster, lake)
    for name in holders:
        (path,) = volume_files(cluster, name)
        path.write_bytes(bytes(path.stat().st_size))
    cluster.start(away)
    eventually(lambda: nodes_of(lake)[away]["aside_bytes"] and is_mended(lake))
    cluster.kill(away)
    RUN.check_readable(lake, range(3))


def test_what_was_put_aside_can_be_saved_and_brought_back(make_cluster, run_cli, tmp_path):
    cluster = make_cluster(nodes=4, settings=QUIET)
    lake = cluster.connect()
    lake.ingest(RUN.steps(range(3)))
    away, holders = replace_a_holder(cluster, lake)
    cluster.start(away)
    eventually(lambda: nodes_of(lake)[away]["aside_bytes"])
    assert not volume_files(cluster, away)
    assert "(surplus) are kept in" in cluster.processes.log(away).read_text()
    cleanup = ("cleanup", cluster.config_path, away)
    assert "other copies were verified" in run_cli(*cleanup, "--save", tmp_path / "out").stdout
    (saved,) = (tmp_path / "out").iterdir()
    assert saved.read_bytes() == RUN.steps(range(3))

    shard = cluster.data(away) / "v1" / "aside" / "1-99-unnamed-ab" / "99.shard"
    shard.parent.mkdir()
    shard.write_bytes(b"a part of each of many fields")
    refused = run_cli(*cleanup, "--save", tmp_path / "again", "--free", check=False)
    assert refused.returncode and "stripe 99" in refused.stderr
    assert [path.name for path in (tmp_path / "again").iterdir()] == [saved.name]
    assert list(shard.parent.iterdir()) == [shard]
    cluster.stop(*holders)
    for name in holders:
        shutil.rmtree(cluster.data(name) / "v1" / "volumes")
    cluster.start(*holders)
    eventually(lambda: lake.status()["lost_fields"])
    run_cli(*cleanup, "--restore")
    eventually(lambda: all(volume_files(cluster, name) for name in holders) and is_mended(lake))
    RUN.check_readable(lake, range(3))


@pytest.mark.parametrize("sealing", [False, True])
def test_a_spare_copy_is_not_kept_aside_past_an_expiry(make_cluster, sealing):
    """Of seven nodes one is spare, so the drain changes no stripe's code."""
    cluster = make_cluster(nodes=7, settings=QUIET | {"sealing": sealing, "seal_after": 3600})
    lake = cluster.connect()
    (first,) = lake.ingest(RUN.steps([0]), expires="1h").steps
    lake.ingest(RUN.steps([1, 2]), expires="30d")
    if sealing:
        lake.seal()
    eventually(lambda: is_mended(lake))
    leaving = max(nodes_of(lake).values(), key=lambda node: node["volumes"])["name"]
    lake.drain(leaving)

    def kept_until():
        return [kept.due(86400) for kept in list_aside(cluster.data(leaving) / "v1").values()]

    eventually(lambda: math.ceil(first.expires) in kept_until())


def test_shards_that_were_put_aside_are_saved_with_those_of_other_machines(
    make_cluster, run_cli, tmp_path
):
    cluster = make_cluster(nodes=4, settings={"sealing": True, "seal_after": 3600})
    lake = cluster.connect()
    lake.ingest(RUN.steps(range(20), ["2t"]))
    lake.seal()
    own, other, *_ = nodes = sorted(nodes_of(lake))
    cluster.stop(*(gateway.name for gateway in cluster.config.sites["kestrel"].gateways), *nodes)
    for name in nodes:
        aside = cluster.data(name) / "v1" / "aside"
        for shard in sorted(cluster.data(name).glob("v1/volumes/*.shard")):
            folder = aside / f"{2**40}-{shard.stem}-unnamed-ab"
            folder.mkdir(parents=True)
            shard.rename(folder / shard.name)
        if name != own:
            shutil.move(cluster.data(name), tmp_path / name)
    cluster.start(own)
    cleanup = ("cleanup", cluster.config_path, own, "--save", tmp_path / "out", "--free")
    refused = run_cli(*cleanup, check=False)
    assert refused.returncode and "needs 2 shards, and has 1" in refused.stderr
    assert "keeps 0 bytes aside" in run_cli(*cleanup, "--shards", tmp_path / other).stdout
    saved = [bytes(message) for path in (tmp_path / "out").iterdir() for message in scan(path)]
    assert sorted(saved) == sorted(RUN.field(day) for day in range(20))


def test_a_large_clean_up_stops_until_an_operator_lets_it_go_on(make_cluster, run_cli):
    cluster = make_cluster(nodes=4, settings=QUIET | {"scrub_rate": 1e9, "scrub_pause": 0.2})
    lake = cluster.connect()
    for number in range(30):
        lake.ingest(Simulation(f"{number:04}").steps([0]))
    away, _ = replace_a_holder(cluster, lake)
    before = len(volume_files(cluster, away))
    cluster.start(away)
    eventually(lambda: nodes_of(lake)[away]["held_volumes"])
    assert f"STOPPED: {away}" in run_cli("status", cluster).stdout
    bearer = {"Authorization": f"Bearer {cluster.token}"}
    metrics = urlopen(Request(f"{cluster.url()}/metrics", headers=bearer)).read().decode()
    assert re.search(rf'cubelake_node_held_volumes{{node="{away}"}} [1-9]', metrics)
    assert len(volume_files(cluster, away)) == before - 16

    for path in volume_files(cluster, away):  # No repair will ever mend a copy that is to go.
        path.write_bytes(bytes(path.stat().st_size))
    eventually(lambda: nodes_of(lake)[away]["counters"].get("damaged_fields"))
    assert not nodes_of(lake)[away]["damaged_volumes"]
    run_cli("health", cluster.config_path, away, "--wait", "20")
    eventually(lambda: is_mended(lake))

    run_cli("cleanup", cluster.config_path, away, "--go-on")
    eventually(lambda: not volume_files(cluster, away))
    assert "keeps 0 bytes aside" in run_cli("cleanup", cluster.config_path, away, "--free").stdout
