"""A site that loses its catalog, and too many of the nodes that could rebuild it."""

import asyncio
import contextlib
import shutil
import sqlite3

import pytest
from msgspec.structs import replace

import cubelake
from cubelake.catalog import records
from cubelake.catalog.entries import encode_entry
from cubelake.catalog.stores import open_store
from cubelake.config import save_config
from cubelake.deploy.changes import departures_after, revisions_after
from cubelake.gateway.ingest.committing.steps import appends_for
from cubelake.gateway.ingest.fields import UploadedField
from cubelake.grib.messages.gaps import RESCUE_LABEL
from tests.cluster.failures.test_recovery import FOUR, ONE, RUN, THREE, TWO, forget_catalog
from tests.lake import PARAMS, Simulation, eventually, is_mended, volume_files

GATEWAY = "kestrel-gateway-1"


@pytest.fixture
def rescue(run_cli):
    return lambda cluster, *more, **options: run_cli(
        "rescue", cluster.config_path, GATEWAY, *more, **options
    )


def lose_disks(cluster, *nodes):
    cluster.kill(*nodes)
    for node in nodes:
        shutil.rmtree(cluster.data(node))
    cluster.start(*nodes)


def forget_entries(cluster, node, after):
    """As if they had gone to other nodes."""
    (path,) = cluster.data(node).glob("v*/journal.sqlite")
    with contextlib.closing(sqlite3.connect(path, isolation_level=None)) as journal:
        journal.execute("DELETE FROM records WHERE number > ?", (after,))


def settled_index(lake):
    eventually(lambda: is_mended(lake))
    return lake.status()["catalog"]["index"]


@pytest.mark.parametrize("catalog", ["embedded", "etcd"])
def test_lost_steps_are_handed_over_and_their_numbers_are_not_used_again(
    make_cluster, rescue, tmp_path, catalog
):
    cluster, other = make_cluster(catalog=catalog, settings={"sealing": False}), Simulation("0002")
    lake = cluster.connect()
    lake.ingest(RUN.steps(range(3)), stream="run")
    index = settled_index(lake)
    lake.ingest(RUN.steps([3, 4]), stream="run")
    lake.ingest(other.steps([0]), stream="other")
    assert "has a catalog" in rescue(cluster, "--accept-loss", tmp_path, check=False).stderr
    old_volumes = {path.name for path in volume_files(cluster, THREE)}
    cluster.kill(*cluster.names())
    forget_catalog(cluster)
    forget_entries(cluster, THREE, index)
    lose_disks(cluster, ONE, TWO)
    cluster.start(*cluster.names(role="catalog"), GATEWAY, wait=False)

    def refusal():
        with pytest.raises(cubelake.Unavailable) as error:
            cluster.call("GET", "/v1/status")
        return str(error.value)

    eventually(lambda: "2 nodes answer with their records, and 3 must" in refusal())  # not new
    cluster.start(THREE)
    eventually(lambda: "1 nodes answer with their records" in refusal())
    said = rescue(cluster).stdout
    assert "MAY BE LOST" in said and "6 fields" in said and f"{ONE}, {TWO}" in said
    assert "cubelake rescue" in refusal()

    assert "Saved 6 fields" in rescue(cluster, "--accept-loss", tmp_path / "found").stdout
    found = sorted((tmp_path / "found").iterdir())
    assert [path.read_bytes() for path in found] == [
        b"".join(RUN.field(day, param) for param in PARAMS for day in (3, 4)),
        b"".join(RESCUE_LABEL + other.field(0, param) for param in PARAMS),
    ]
    cluster.up()
    RUN.check_readable(lake, range(3))
    with pytest.raises(cubelake.Conflict, match="ends at step 3"):
        lake.ingest(RUN.steps([5]), stream="run")
    part = pytest.raises(cubelake.Conflict, match="ends at step 3")
    with part, lake.step(stream="run", part=0, of=2, attempt=0) as step:
        step.put(RUN.field(5))
    events = lake.subscribe("run", after=2)
    assert next(events).sequence == 3
    with pytest.raises(cubelake.Conflict, match="ends at step 3"):
        next(events)

    eventually(lambda: len(volume_files(cluster, THREE)) == 1)
    lake.ingest(found, project="-", expires="28d")
    assert len({path.name for path in volume_files(cluster, THREE)} - old_volumes) == 2
    eventually(lambda: is_mended(lake))
    cluster.kill(TWO, THREE)
    RUN.check_readable(lake, range(5))
    other.check_readable(lake, [0])


def test_a_sequence_from_before_a_run_was_lost_skips_no_step(make_cluster, rescue, tmp_path):
    cluster = make_cluster(settings={"sealing": False})
    index = settled_index(lake := cluster.connect())
    heard = lake.ingest(RUN.steps([0]), stream="run").steps[0].sequence
    cluster.kill(*cluster.names())
    forget_catalog(cluster)
    forget_entries(cluster, THREE, index)
    lose_disks(cluster, ONE, TWO)
    cluster.start(THREE)
    rescue(cluster, "--accept-loss", tmp_path / "found")
    cluster.up()
    lake.ingest(RUN.steps([1, 2]), stream="run", project="-")
    with pytest.raises(cubelake.Conflict, match="resume with the `position`"):
        list(lake.subscribe("run", after=heard, timeout=0))
    first, second = lake.subscribe("run", timeout=0)
    assert [first.key["date"], second.key["date"]] == ["19900102", "19900103"]
    assert list(lake.subscribe("run", after=first.position, timeout=0)) == [second]


def test_a_gateway_that_remembers_the_catalog_loses_nothing(make_cluster, rescue, tmp_path):
    cluster = make_cluster()
    lake = cluster.connect()
    index = settled_index(lake)
    lake.ingest(RUN.steps(range(3)), stream="run")
    cluster.kill(ONE, TWO, THREE)
    forget_catalog(cluster)
    forget_entries(cluster, THREE, index)
    lose_disks(cluster, ONE, TWO)
    cluster.start(THREE)
    said = rescue(cluster, "--accept-loss", tmp_path / "found").stdout
    assert "No acknowledged change to it is lost" in said
    RUN.check_readable(lake, range(3))
    assert lake.ingest(RUN.steps([3]), stream="run").steps[0].sequence == 4


@pytest.mark.parametrize("is_listed", [True, False])
def test_a_gateway_that_left_the_config_may_have_acknowledged_more(make_cluster, rescue, is_listed):
    cluster = make_cluster(catalog="etcd", gateways=1 + is_listed)
    lake = cluster.connect()
    lake.ingest(RUN.steps([0]), stream="run")
    settled_index(lake)
    members = cluster.names(role="catalog")
    cluster.kill(*cluster.names(role="gateway")[1:], ONE, TWO, *members)
    forget_catalog(cluster)
    lose_disks(cluster, ONE, TWO)
    cluster.start(*members, wait=False)
    earlier, config = cluster.config, cluster.config
    if is_listed:
        config.sites["kestrel"].gateways.pop()
    else:
        gateways = earlier.sites["kestrel"].gateways
        gateways.append(replace(gateways[0], name="added-meanwhile", port=1))
        config.revisions = revisions_after(earlier, config)
        config.departures = departures_after(earlier, config)
    save_config(config, cluster.config_path)
    eventually(lambda: rescue(cluster, check=False).returncode == 0)
    said = rescue(cluster).stdout
    assert ("catalog: kestrel-gateway-2" if is_listed else "added and removed") in said
    assert "MAY BE LOST" in said and "mirrors" in said


def test_a_moved_volume_is_kept_and_a_silent_node_undoes_nothing(make_cluster, rescue, tmp_path):
    cluster = make_cluster()
    lake = cluster.connect()
    lake.ingest(RUN.steps([0]), stream="run")
    settled_index(lake)
    cluster.kill(*cluster.names())
    (journal,) = cluster.data(ONE).glob("v*/journal.sqlite")
    for path in journal.parent.glob("journal.*"):
        shutil.copy(path, tmp_path)
    cluster.up(nodes=4)
    lake.drain(ONE)
    eventually(lambda: not volume_files(cluster, ONE))
    cluster.kill(*cluster.names())
    forget_catalog(cluster)
    # Only the fourth node has the volume, and only the silent third knows that it is there.
    for path in (*journal.parent.glob("journal.*"), *cluster.data(FOUR).glob("v*/journal.*")):
        path.unlink()
    for path in tmp_path.glob("journal.*"):
        shutil.copy(path, journal.parent)
    lose_disks(cluster, TWO)
    cluster.start(ONE, FOUR)
    assert f"do not answer: {THREE}" in rescue(cluster, "--accept-loss", tmp_path / "found").stdout
    cluster.start(GATEWAY)
    RUN.check_readable(lake, [0])
    lake.ingest(RUN.steps([1]))
    cluster.start(THREE)
    eventually(lambda: is_mended(lake))
    RUN.check_readable(lake, [0, 1])


@pytest.fixture
def stopped_by_an_entry(make_cluster):
    """A site whose gateway has met an entry that a rule fails on, and that entry's number."""
    cluster = make_cluster()
    lake = cluster.connect()
    lake.ingest(RUN.steps([0]), stream="run")
    settled_index(lake)

    async def append_a_step_without_its_size():
        """The rules have added the step by the time that they miss it."""
        step = {("run", 2): [UploadedField(0, "run", (2**32, 0), (1, 0, 1), 1, None)]}
        entry = encode_entry([records.Commit(appends_for(step, 2.0**32), [], {})])
        store = open_store(cluster.config, "kestrel", GATEWAY)
        page = await store.read(0)
        assert await store.append(page.generation, page.head + 1, entry)
        await store.close()
        return page.head + 1

    index = asyncio.run(append_a_step_without_its_size())
    with pytest.raises(cubelake.Unavailable):  # A write finishes the entry, and applies it.
        cluster.connect(timeouts=cubelake.Timeouts(retry=0)).extend("run", "90d")
    eventually(lambda: cluster.pid(GATEWAY) is None)
    log = cluster.processes.log(GATEWAY).read_text()
    assert f"entry {index} of the catalog cannot be applied" in log
    return cluster, index


def test_a_gateway_starts_again_without_an_entry_that_cannot_be_applied(stopped_by_an_entry):
    lake = stopped_by_an_entry[0].up().connect()
    RUN.check_readable(lake, [0])
    lake.ingest(RUN.steps([1]), stream="run")
    assert [event.sequence for event in lake.subscribe("run", timeout=0)] == [1, 2]


def test_a_rescue_leaves_out_an_entry_that_cannot_be_applied(stopped_by_an_entry, rescue, tmp_path):
    cluster, index = stopped_by_an_entry
    forget_catalog(cluster)
    said = rescue(cluster, "--accept-loss", tmp_path / "found").stdout
    assert f"Entry {index} cannot be applied" in said
    lake = cluster.up().connect()
    assert lake.ls().sites[0].streams[0].sequence == 1
    RUN.check_readable(lake, [0])


def test_a_stripe_that_only_lost_entries_named_is_found_again(make_cluster, rescue, tmp_path):
    cluster = make_cluster(nodes=4, settings={"seal_after": 3600})
    lake, nodes = cluster.connect(), cluster.names(role="node")
    lake.ingest(RUN.steps(range(3)), stream="run", expires="1h")
    index = settled_index(lake)
    lake.extend("run", "90d")
    lake.ingest(RUN.steps([3]), stream="run")
    lake.seal()
    cluster.kill(*cluster.names())
    forget_catalog(cluster)
    for node in nodes:
        forget_entries(cluster, node, index)
    lose_disks(cluster, ONE, TWO)
    cluster.start(*nodes[2:], GATEWAY, wait=False)
    eventually(lambda: "2 fields" in rescue(cluster, check=False).stdout)
    assert "Saved 2 fields" in rescue(cluster, "--accept-loss", tmp_path / "found").stdout
    assert [path.read_bytes() for path in (tmp_path / "found").iterdir()] == [RUN.steps([3])]
    cluster.up()
    RUN.check_readable(lake, range(3))
    with pytest.raises(cubelake.Conflict, match="no step expires before"):
        lake.extend("run", "2d")  # The lost `extend` can be repeated for three days.
    assert lake.extend("run", "4d").steps == 3
    eventually(lambda: is_mended(lake))
    cluster.kill(*nodes[2:])
    RUN.check_readable(lake, range(3))
