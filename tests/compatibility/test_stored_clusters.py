"""Every release must go on reading what the earlier ones stored."""

import asyncio
import json
import re
import shutil
import tarfile
from pathlib import Path

import pytest
import yaml

import cubelake
from cubelake.catalog.log.rebuilding import replay
from cubelake.config import load_config
from cubelake.local.ports import reserve_port
from cubelake.protocol.formats import FORMAT
from tests.cluster.failures.test_disk_identity import (
    contents,
    nodes_of,
    put_in,
    rename_nodes,
    rotate,
)
from tests.cluster.failures.test_restores import refusal
from tests.compatibility.store_a_cluster import (
    CURSOR,
    EXPIRED_DAYS,
    PLACEHOLDER,
    RUN,
    SITE,
    STORED,
    digest,
    history,
)
from tests.compatibility.store_replays import read_log
from tests.lake import Simulation, eventually, is_mended, total, when

RELEASES = ["0.1.0", "5a6c5d5"]  # of three nodes, and of five
GLOBE = {"type": "boundingbox", "points": [[-90, 0], [90, 360]]}


@pytest.fixture(params=RELEASES)
def cluster(request, make_cluster):
    return unpacked(request.param, make_cluster)


def unpacked(name, make_cluster):
    """The stored disks and config, with new ports and a new secret. Nothing runs yet."""
    cluster = make_cluster(start=False)
    with tarfile.open(STORED / f"{name}.tar.xz") as archive:
        archive.extractall(cluster.folder, filter="data")
    config = cluster.config_path.read_text().replace(PLACEHOLDER, str(cluster.folder))
    config = re.sub(r"routes:\n(  \S+>.*\n)+", "", config)  # Their proxies are gone.
    cluster.config_path.write_text(
        re.sub(r"port: \d+", lambda _: f"port: {reserve_port()}", config)
    )
    return cluster


def start_and_lose(cluster, node):
    """Leaves the site serving with every process but that node.

    Started without it, the site must wait and name it, since it might hold later entries. Once it
    has been heard it is lost again.
    """
    stored = cluster.names()
    cluster.start(*(name for name in stored if name != node), wait=False)
    eventually(lambda: f"waits for {node}" in refusal(cluster))
    cluster.start(*stored)
    cluster.kill(node)
    eventually(lambda: not nodes_of(cluster.connect())[node]["up"])


def canonical(key):
    return json.dumps(key, sort_keys=True)


def check_contents(cluster, lake):
    expected = json.loads((cluster.folder / "expected.json").read_text())
    fields = {canonical(field["key"]): field for field in expected["fields"]}
    assert sorted(map(canonical, lake.keys())) == sorted(fields)
    for field in fields.values():
        assert digest(bytes(lake.download(field["key"]))) == field["message"]

    values = {}
    for stream in expected["streams"]:
        everything = {"source": stream, "param": "all", "date": "all", "step": "all"}
        for field in lake.extract(everything, feature=GLOBE).fields():
            values[canonical(field.key)] = digest(field.values.tobytes())
    assert values == {key: field["values"] for key, field in fields.items()}

    check_histories(lake, expected["streams"])
    for day in EXPIRED_DAYS:
        with pytest.raises(cubelake.Incomplete) as refusal:
            lake.download(RUN.request([day]))
        assert {missing.reason for missing in refusal.value.missing} == {"expired"}


def check_events(lake, name, events, stored):
    """A key may list the parameters and members that it left out, and names the same fields."""
    assert [event[:2] for event in events] == [event[:2] for event in stored]
    for (*_, key), (*_, was) in zip(events, stored, strict=True):
        assert was.items() <= key.items() and key.keys() - was.keys() <= {"param", "number"}
        if key != was:
            found = (lake.keys(one | {"source": name}, partial=True) for one in (key, was))
            now, then = (sorted(map(canonical, one)) for one in found)
            assert now == then
            if not then:  # The step has expired.
                assert set(key["param"].split("/")) == {"151", "167"} and "number" not in key


def check_histories(lake, stored):
    """Every name still gives its events and cursor. Side streams' steps now follow as backfills."""
    eventually(lambda: all(".side" not in stream.name for stream in lake.ls().sites[0].streams))
    listed = history(lake)
    assert list(listed) == [name for name in stored if ".side" not in name]
    for name, now in listed.items():
        parts = [own for other, own in stored.items() if other.partition(".side")[0] == name]
        events = [event[1:] for own in parts for event in own["events"]]
        check_events(
            lake, name, now["events"], [[at, *event] for at, event in enumerate(events, 1)]
        )
        assert now["resumes_at"] == stored[name]["resumes_at"]
        assert now["first_expiry"] == min(own["first_expiry"] for own in parts)
    for name in stored.keys() - listed:
        events = lake.subscribe(name, after=0, timeout=0)
        check_events(
            lake, name, [[e.sequence, e.expired, e.key] for e in events], stored[name]["events"]
        )
        assert next(lake.subscribe(name, cursor=CURSOR)).sequence == stored[name]["resumes_at"]


def check_writing_goes_on(lake):
    saved = lake.download(RUN.request([10]))
    assert [step.status for step in lake.ingest(saved, stream="climate").steps] == ["replayed"]
    with pytest.raises(cubelake.Conflict):
        lake.ingest(Simulation(seed=1).steps([10]))
    (step,) = lake.ingest(RUN.steps([29]), stream="climate").steps
    assert (step.status, step.sequence, step.key["date"]) == ("saved", 30, f"{when(29):%Y%m%d}")
    RUN.check_readable(lake, [29])


def test_it_reads_back_before_and_after_it_is_sealed_in_the_background(cluster):
    lake = cluster.up().connect()
    check_contents(cluster, lake)
    eventually(lambda: list(cluster.folder.glob("data/*/v1/volumes/*.shard")))
    lake.seal()
    check_contents(cluster, lake)
    eventually(lambda: total(lake, "sealed_fields"))
    assert not list(cluster.folder.glob("data/*/v1/series"))
    for name in ("damaged_fields", "damaged_blocks", "repaired_bytes"):
        assert total(lake, name) == 0
    assert "rebuilt the catalog" not in cluster.processes.log(f"{SITE}-gateway-1").read_text()
    check_writing_goes_on(lake)


def test_it_is_rebuilt_from_the_nodes_and_read_through_the_byte_indexes(cluster):
    shutil.rmtree(cluster.folder / "data" / f"{SITE}-catalog")
    lake = cluster.up(settings={"sealing": False}).connect()
    assert "rebuilt the catalog" in cluster.processes.log(f"{SITE}-gateway-1").read_text()
    check_contents(cluster, lake)
    check_writing_goes_on(lake)


@pytest.mark.parametrize("cluster", ["0.1.0"], indirect=True)
def test_it_is_migrated_by_a_rescue_too(cluster, run_cli, tmp_path):
    for lost in "catalog", "node-1", "node-2":
        shutil.rmtree(cluster.folder / "data" / f"{SITE}-{lost}")
    cluster.start(*cluster.names(role="node"))
    gateway = f"{SITE}-gateway-1"
    run_cli("rescue", cluster.config_path, gateway, "--accept-loss", tmp_path / "found")
    lake = cluster.up().connect()
    fields = json.loads((cluster.folder / "expected.json").read_text())["fields"]
    assert [digest(bytes(lake.download(one["key"]))) for one in fields] == [
        one["message"] for one in fields
    ]


def test_it_is_migrated_only_once_every_node_is_heard_and_marks_each_disk(cluster):
    def logged(with_entries=True):
        checkpoint, entries = asyncio.run(read_log(Path(cluster.config.sites[SITE].sqlite)))
        return replay(checkpoint, entries * with_entries).tables

    late = f"{SITE}-node-3"
    start_and_lose(cluster, late)
    lake = cluster.connect()
    check_writing_goes_on(lake)
    assert lake.status()["catalog"]["format"] == FORMAT
    eventually(lambda: logged(with_entries=False).format == FORMAT)
    cluster.start(late)
    eventually(lambda: not logged().awaits_eras)
    eventually(
        lambda: (
            len(list(cluster.folder.glob(f"data/*/v{FORMAT}"))) == len(cluster.names(role="node"))
        )
    )


def test_its_disks_are_known_by_their_contents_whatever_their_nodes_are_called(cluster):
    rotate(cluster, 2)
    rename_nodes(cluster)
    lake = cluster.up().connect()
    check_contents(cluster, lake)
    nodes = cluster.names(role="node")
    eventually(lambda: len(list(cluster.folder.glob("data/*/v1/disk.*"))) == len(nodes))
    eventually(lambda: is_mended(lake))
    assert total(lake, "repaired_bytes") == 0
    assert not any(node["aside_bytes"] for node in lake.status()["nodes"])
    check_writing_goes_on(lake)


@pytest.mark.parametrize("cluster", ["5a6c5d5"], indirect=True)
def test_a_disk_of_another_stored_lake_is_refused_though_they_were_fed_alike(cluster, tmp_path):
    node = f"{SITE}-node-1"
    with tarfile.open(STORED / "0.1.0.tar.xz") as archive:
        archive.extractall(tmp_path, filter="data")
    own = shutil.copytree(cluster.data(node), tmp_path / "own")
    put_in(cluster, node, foreign := tmp_path / "data" / node)
    before = contents(cluster.data(node) / "v1" / "volumes")
    cluster.configure(settings={"repair_after": 2})
    cluster.start(*cluster.names(), wait=False)  # No disk has a label yet.
    eventually(lambda: f"{node} is not used: its disk belongs to another lake" in refusal(cluster))
    cluster.down()
    assert contents(cluster.data(node) / "v1" / "volumes") == before

    put_in(cluster, node, own)
    start_and_lose(cluster, node)
    put_in(cluster, node, foreign)
    cluster.start(node)
    lake = cluster.connect()
    eventually(lambda: "another lake" in (nodes_of(lake)[node]["refused"] or ""))
    check_contents(cluster, lake)
    assert contents(cluster.data(node) / "v1" / "volumes") == before


def test_a_saved_config_loses_the_settings_that_did_nothing(make_cluster):
    path = make_cluster(start=False).config_path
    expected, document = load_config(path), yaml.safe_load(path.read_text())
    document["settings"] |= {"series_copy": False, "series_params": ["2t", 151]}
    path.write_text(yaml.safe_dump(document))
    assert load_config(path) == expected
