"""Disks that turn up where they should not: moved, renamed, copied, or another lake's."""

import asyncio
import re
import shutil

import pytest

import cubelake
from cubelake.gateway.ingest.committing.commit import Terms
from cubelake.gateway.ingest.upload import Upload
from tests.cluster.failures.test_restores import refusal
from tests.cluster.failures.test_unlucky_timing import body, gateway_here, until
from tests.lake import COPIES, Simulation, eventually, is_mended, volume_files

RUNS = [Simulation(f"{number:04}") for number in range(1, 9)]
ONE, TWO, THREE = (f"kestrel-node-{n}" for n in range(1, 4))


def nodes_of(lake):
    return {node["name"]: node for node in lake.status()["nodes"]}


def refusal_of(lake):
    with pytest.raises(cubelake.Unavailable) as refusal:
        lake.status()
    return str(refusal.value)


def rotate(cluster, by):
    folders = [cluster.data(name) for name in cluster.names(role="node")]
    moved = [folder.rename(folder.with_suffix(".moved")) for folder in folders]
    for at, folder in enumerate(moved):
        folder.rename(folders[(at + by) % len(folders)])


def rename_nodes(cluster):
    config = cluster.config_path.read_text()
    cluster.config_path.write_text(config.replace("name: kestrel-node-", "name: kestrel-new-"))


def put_in(cluster, node, folder):
    """A copy of that folder, in place of the stopped node's own."""
    shutil.rmtree(cluster.data(node))
    shutil.copytree(folder, cluster.data(node))


def contents(folder, but=()):
    paths = [path for path in folder.rglob("*") if not path.name.startswith(but)]
    return {path.relative_to(folder): path.is_file() and path.read_bytes() for path in paths}


def strip_label(folder):
    """As a disk of the first release is."""
    for label in [*folder.glob("v1/disk.*"), *folder.glob("v1/era.*")]:
        label.unlink()


def strip_journal(folder):
    """In a large site, most journals hold no entry."""
    for path in folder.glob("v1/journal*"):
        path.unlink()


@pytest.fixture(scope="module")
def other_lake(make_module_cluster):
    return fill_otherwise(make_module_cluster())


@pytest.fixture(scope="module")
def unsealed_lake(make_module_cluster):
    return fill_otherwise(make_module_cluster(settings=COPIES))


def fill_otherwise(cluster):
    """Its site, nodes and keys are named as ours. It has other values, and a longer log."""
    with cluster.connect() as lake:
        for day in range(12):
            lake.ingest(Simulation("0001", seed=9).steps([day]))
    cluster.down()
    return cluster


def test_disks_serve_under_other_nodes_and_other_names_and_nothing_is_copied(make_cluster):
    cluster = make_cluster(nodes=6, settings=COPIES)
    with cluster.connect() as lake:
        for run in RUNS:
            lake.ingest(run.steps(range(3)))
        disks = [node["disk"] for node in nodes_of(lake).values()]
    cluster.down()
    rotate(cluster, 3)
    rename_nodes(cluster)
    with cluster.up().connect() as lake:
        for run in RUNS:
            run.check_readable(lake, range(3))
        RUNS[0].check_readable(lake, range(3))
        eventually(lambda: is_mended(lake))
        nodes = nodes_of(lake).values()
        assert [node["disk"] for node in nodes] == disks[3:] + disks[:3]
        assert not any(n["counters"].get("repaired_bytes") or n["aside_bytes"] for n in nodes)
        assert sum(len(volume_files(cluster, node["name"])) for node in nodes) == 3 * len(RUNS)


@pytest.mark.parametrize("labelled", [True, False], ids=["labelled", "of the first release"])
def test_another_lake_s_disk_is_refused_and_left_as_it_is(make_cluster, other_lake, labelled):
    cluster, run = make_cluster(), RUNS[0]
    lake = cluster.connect()
    lake.ingest(run.steps(range(3)))
    eventually(lambda: is_mended(lake))
    cluster.stop(THREE)
    put_in(cluster, THREE, other_lake.data(ONE))
    if not labelled:
        strip_label(cluster.data(THREE))
    opened = () if labelled else ("journal", "stamp")  # to find out whose disk it is
    before = contents(cluster.data(THREE), opened)
    cluster.start(THREE, wait=False)
    for _ in range(2):  # The second time, a new gateway has to tell it from the others.
        assert "another lake" in eventually(lambda: nodes_of(lake)[THREE]["refused"])
        run.check_readable(lake, range(3))
        lake.ingest(RUNS[1].steps([0]))
        cluster.kill("kestrel-gateway-1")
        cluster.start("kestrel-gateway-1", wait=False)
    eventually(lambda: lake.status()["catalog"]["available"])
    assert lake.status()["missing_copies"] == 2
    assert contents(cluster.data(THREE), opened) == before


def test_a_gateway_starts_though_a_disk_without_a_label_answers_before_the_shards(
    make_cluster, unsealed_lake
):
    cluster, run, gateway = make_cluster(), RUNS[0], "kestrel-gateway-1"
    lake = cluster.connect()
    lake.ingest(run.steps(range(3)))
    lake.seal()
    sealed_by = lake.status()["catalog"]["index"]
    cluster.stop(gateway)
    cluster.start(gateway)  # It takes a checkpoint, which the next start loads at once.
    eventually(lambda: lake.status()["catalog"]["checkpoint"] >= sealed_by)
    cluster.stop(gateway, THREE)
    cluster.pause(ONE, TWO)
    put_in(cluster, THREE, unsealed_lake.data(ONE))
    strip_label(cluster.data(THREE))
    cluster.start(THREE)
    cluster.start(gateway, wait=False)
    eventually(lambda: "waits for" in refusal(cluster))
    cluster.resume(ONE, TWO)
    cluster.wait_ready(gateway)
    assert "another lake" in eventually(lambda: nodes_of(lake)[THREE]["refused"])
    run.check_readable(lake, range(3))


def test_a_disk_without_a_label_is_held_to_what_was_sealed_meanwhile(
    make_cluster, unsealed_lake, tmp_path
):
    cluster, run = make_cluster(settings=COPIES), RUNS[0]
    lake = cluster.connect()
    lake.ingest(run.steps(range(3)))
    eventually(lambda: is_mended(lake))
    cluster.down()
    own = shutil.copytree(cluster.data(THREE), tmp_path / "own")
    cluster.up(settings={"sealing": True})
    lake.seal()
    eventually(lambda: not any(volume_files(cluster, node) for node in (ONE, TWO)))

    def start_on(folder):
        cluster.stop(THREE)
        put_in(cluster, THREE, folder)
        strip_label(cluster.data(THREE))
        strip_journal(cluster.data(THREE))
        before = contents(cluster.data(THREE) / "v1" / "volumes")
        cluster.start(THREE, wait=False)
        return before

    sealed = shutil.copytree(cluster.data(THREE), tmp_path / "sealed")
    before = start_on(unsealed_lake.data(ONE))
    assert "another lake" in eventually(lambda: nodes_of(lake)[THREE]["refused"], timeout=20)
    assert contents(cluster.data(THREE) / "v1" / "volumes") == before
    for folder in sealed, own:
        start_on(folder)
        eventually(lambda: list(cluster.data(THREE).glob("v1/disk.*")))
    run.check_readable(lake, range(3))


@pytest.mark.parametrize("is_own", [False, True])
def test_with_one_copy_only_the_operator_can_vouch_for_a_disk_without_a_label(
    make_cluster, unsealed_lake, tmp_path, is_own
):
    cluster, run = make_cluster(nodes=2, copies=1, settings=COPIES), RUNS[0]
    lake = cluster.connect()
    lake.ingest(run.steps(range(20)))
    for other in RUNS[1:]:  # so that the other lake's volumes are not beyond this one's
        lake.ingest(other.steps(range(20)))
    node = next(name for name in (ONE, TWO) if (cluster.data(name) / "v1/volumes/1.data").exists())
    cluster.stop(node)
    own = shutil.copytree(cluster.data(node), tmp_path / "own")

    def put_in_bare(folder):
        cluster.stop(node)
        put_in(cluster, node, folder)
        strip_label(cluster.data(node))
        strip_journal(cluster.data(node))

    # Nothing tells its own from one of a lake that was fed alike.
    put_in_bare(own if is_own else unsealed_lake.data(ONE))
    cluster.start(node, wait=False)
    why = eventually(lambda: nodes_of(lake)[node]["refused"], timeout=20)
    put_in_bare(own)
    label = re.search(r"create the empty file (\S+)", why)[1]
    (cluster.data(node) / label).touch()
    cluster.start(node, wait=False)
    eventually(lambda: nodes_of(lake)[node]["up"], timeout=20)
    eventually(lambda: is_mended(lake))  # It has a new name, so its volumes must be adopted.
    run.check_readable(lake, range(20))


def test_a_disk_of_a_copy_of_the_lake_is_refused(make_cluster):
    ours, copy = make_cluster(settings=COPIES), make_cluster(settings=COPIES, start=False)
    with ours.connect() as lake:
        lake.ingest(RUNS[0].steps([0]))
    ours.down()
    shutil.copytree(ours.folder / "data", copy.folder / "data", dirs_exist_ok=True)
    with copy.up().connect() as lake:
        lake.ingest(Simulation(RUNS[1].expver, seed=9).steps(range(3)))
    copy.down()
    lake = ours.up().connect()
    lake.ingest(RUNS[1].steps(range(3)))
    ours.stop(THREE)
    put_in(ours, THREE, copy.data(THREE))
    strip_journal(ours.data(THREE))
    before = contents(ours.data(THREE), ("journal", "stamp"))
    ours.start(THREE, wait=False)
    assert "another history" in eventually(lambda: nodes_of(lake)[THREE]["refused"], timeout=20)
    RUNS[1].check_readable(lake, range(3))
    assert contents(ours.data(THREE), ("journal", "stamp")) == before

    ours.stop(THREE)
    for era in ours.data(THREE).glob("v1/era.*"):  # as if the copy had run an earlier release
        era.unlink()
    before = contents(ours.data(THREE), ("journal", "stamp"))
    ours.kill("kestrel-gateway-1")
    ours.start(THREE, wait=False)
    ours.start("kestrel-gateway-1")
    assert "another history" in eventually(lambda: nodes_of(lake)[THREE]["refused"], timeout=20)
    RUNS[1].check_readable(lake, range(3))
    assert contents(ours.data(THREE), ("journal", "stamp")) == before


def test_with_one_copy_a_disk_of_a_copy_that_ran_an_earlier_release_is_refused(make_cluster):
    shape = {"nodes": 1, "copies": 1, "gateways": 1, "settings": COPIES}
    ours, copy = make_cluster(**shape), make_cluster(**shape, start=False)
    ours.down()
    shutil.copytree(ours.folder / "data", copy.folder / "data", dirs_exist_ok=True)
    for cluster, run in (copy, Simulation(RUNS[1].expver, seed=9)), (ours, RUNS[1]):
        with cluster.up().connect() as lake:
            lake.ingest(run.steps(range(3)))
        cluster.down()
    without_era = shutil.ignore_patterns("era.*")
    own = shutil.copytree(ours.data(ONE), ours.folder / "own", ignore=without_era)
    put_in(ours, ONE, copy.data(ONE))
    strip_journal(ours.data(ONE))
    for era in ours.data(ONE).glob("v1/era.*"):
        era.unlink()
    ours.start(*ours.names(), wait=False)
    eventually(lambda: "v1/vouched" in ours.processes.log("kestrel-gateway-1").read_text())
    with pytest.raises(cubelake.Unavailable):
        RUNS[1].check_readable(ours.connect(timeouts=cubelake.Timeouts(retry=3)), range(3))

    ours.stop(ONE)
    put_in(ours, ONE, own)
    (ours.data(ONE) / "v1" / "vouched").touch()
    RUNS[1].check_readable(ours.up().connect(), range(3))
    eventually(lambda: not (ours.data(ONE) / "v1" / "vouched").exists())


def test_another_lake_s_catalog_is_refused_and_deletes_nothing(make_cluster, other_lake):
    cluster = make_cluster()
    with cluster.connect() as lake:
        lake.ingest(RUNS[1].steps(range(3)))
    cluster.down()
    catalog = cluster.folder / "data" / "kestrel-catalog"
    shutil.rmtree(catalog)
    shutil.copytree(other_lake.folder / "data" / "kestrel-catalog", catalog)
    before = contents(cluster.data(ONE) / "v1" / "volumes")
    cluster.start(*cluster.names(), wait=False)
    log = cluster.processes.log("kestrel-gateway-1")
    eventually(lambda: "belongs to another lake" in log.read_text())
    with cluster.connect(timeouts=cubelake.Timeouts(retry=0)) as lake:
        eventually(lambda: "its disk belongs to another lake" in refusal_of(lake))
    assert contents(cluster.data(ONE) / "v1" / "volumes") == before
    cluster.stop("kestrel-gateway-1")
    shutil.rmtree(catalog)
    with cluster.up().connect() as lake:
        RUNS[1].check_readable(lake, range(3))


def test_a_copy_of_a_disk_does_not_count_as_another(make_cluster, run_cli):
    cluster = make_cluster(settings=COPIES)
    lake = cluster.connect()
    lake.ingest(RUNS[0].steps([0]))
    cluster.stop(ONE, THREE)
    put_in(cluster, ONE, cluster.data(THREE))
    cluster.start(THREE)
    cluster.start(ONE, wait=False)
    assert f"a copy of that of {THREE}" in eventually(lambda: nodes_of(lake)[ONE]["refused"])
    assert lake.status()["missing_copies"] == 1
    assert f"REFUSED: {ONE}" in run_cli("status", cluster).stdout
    cluster.stop(ONE)
    shutil.rmtree(cluster.data(ONE))
    cluster.start(ONE)
    eventually(lambda: volume_files(cluster, ONE) and is_mended(lake))
    cluster.kill(TWO, THREE)
    RUNS[0].check_readable(lake, [0])


def test_a_disk_that_loses_its_label_is_known_by_its_contents(make_cluster):
    cluster = make_cluster(nodes=1)
    lake = cluster.connect()
    lake.ingest(RUNS[0].steps([0]))
    cluster.stop(ONE)
    strip_label(cluster.data(ONE))
    cluster.start(ONE)
    eventually(lambda: nodes_of(lake)[ONE]["volumes"] and is_mended(lake))
    RUNS[0].check_readable(lake, [0])


def test_a_step_is_not_saved_on_disks_that_took_the_place_of_its_own(make_cluster, monkeypatch):
    cluster, append = make_cluster(nodes=6), Upload._append_copies
    names = cluster.names(role="node")

    async def main():
        async with gateway_here(cluster) as gateway:
            nodes = gateway.nodes

            async def swap_disks_first(*arguments):
                await until(lambda: len(list(cluster.folder.glob("data/*/v1/disk.*"))) == 6)
                before = {name: nodes.all[name].serial for name in names}
                cluster.stop(*names)
                rotate(cluster, 3)
                cluster.start(*names, wait=False)
                await until(lambda: sum(n.serial != before[n.name] for n in nodes.up()) == 6)
                await append(*arguments)

            monkeypatch.setattr(Upload, "_append_copies", swap_disks_first)
            with pytest.raises(cubelake.Unavailable):
                await gateway.ingest.save(body(RUNS[0].steps([0])), Terms())
            assert not list(cluster.folder.glob("data/*/v1/volumes/*"))

    asyncio.run(main())
