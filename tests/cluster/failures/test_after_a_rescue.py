"""What an operator finds after doing as the manual says about a rescue."""

import asyncio
import contextlib
import gzip
import os
import time
from pathlib import Path
from unittest import mock

import pytest

import cubelake
from cubelake import grib
from cubelake.catalog.state.indexed import State
from cubelake.catalog.state.rows import Maintenance
from cubelake.cli.operating.moving import tell_gateways
from cubelake.config import save_config
from cubelake.gateway.operations.rescue import Findings, install
from cubelake.grib.messages.sections import only_field
from cubelake.protocol.formats import FORMAT
from cubelake.protocol.operations import MoveOrder
from cubelake.runs.record import of_unknown_project
from tests.cluster.failures.test_recovery import ONE, RUN, THREE, TWO, forget_catalog
from tests.cluster.failures.test_rescue import GATEWAY, forget_entries, lose_disks, settled_index
from tests.lake import Simulation, eventually, volume_files
from tests.reductions.test_meanings import field

PRIVATE, EXPIRING, PUBLISHED = Simulation("0002"), Simulation("0003"), Simulation("0004")
FOLLOWED = Simulation("0005")
DAY = 86400
SLOW_CLOCK = f"import time\nreal = time.time\ntime.time = lambda: real() - {4 * DAY}\n"


def lose_entries(cluster, after):
    cluster.kill(*cluster.names())
    forget_catalog(cluster)
    forget_entries(cluster, THREE, after)
    lose_disks(cluster, ONE, TWO)
    cluster.start(THREE)


def outsider(lake):
    return lake.with_token(lake.issue_token("ana", "read")["token"])


@pytest.fixture(scope="module")
def rescued(make_module_cluster, run_cli, tmp_path_factory):
    """A site that has lost a step, a withdrawal and a private run, with the report and `found`.

    The rescue ran on a machine with a slow clock.
    """
    cluster = make_module_cluster(settings={"sealing": False})
    lake, folder = cluster.connect(), tmp_path_factory.mktemp("rescue")
    lake.ingest(RUN.steps(range(3)), expires="1h")
    lake.ingest(FOLLOWED.steps([0]))
    index = settled_index(lake)
    lake.ingest(FOLLOWED.steps([1]))
    lake.withdraw(RUN.request([2]), reason="wrong forcing")
    lake.ingest(PRIVATE.steps([0]), project="p1")
    lose_entries(cluster, index)
    (folder / "sitecustomize.py").write_text(SLOW_CLOCK)
    order = ["rescue", cluster.config_path, GATEWAY, "--accept-loss", folder / "found"]
    path = os.pathsep.join(filter(None, [str(folder), os.environ.get("PYTHONPATH")]))
    said = run_cli(*order, env=os.environ | {"PYTHONPATH": path}).stdout
    return cluster.up().connect(), said, folder / "found"


def test_a_private_run_that_a_rescue_finds_stays_private(rescued):
    lake, said, found = rescued
    files = [path for path in found.iterdir() if PRIVATE.field(0) in path.read_bytes()]
    in_no_project = lake.with_token(lake.issue_token("bo", "write", "kestrel")["token"])
    for writer in lake, in_no_project:
        with pytest.raises(cubelake.BadRequest, match="rescue has lost"):
            writer.ingest(files, expires="5y")
    with pytest.raises(cubelake.BadRequest, match="lost its expiry"):
        lake.ingest(files, project="p1")
    in_no_project.ingest(Simulation("0006").steps([0]))
    assert "--project" in said and "--expires" in said
    lake.ingest(files, project="p1", expires="5y")
    with pytest.raises(cubelake.Forbidden, match="cannot open"):
        lake.ingest(files, project="-")
    PRIVATE.check_readable(lake, [0])
    assert not outsider(lake).download(PRIVATE.request([0]), partial=True)


def test_found_files_are_not_opened_by_another_site(make_cluster, run_cli, tmp_path):
    cluster = make_cluster(sites=["kestrel", "orca"], settings={"sealing": False})
    lake, orca = cluster.connect("kestrel"), cluster.connect("orca")
    eventually(lambda: lake.ingest(RUN.steps([0]), project="p1"))
    cluster.links.cut("kestrel", "orca")
    index = settled_index(lake)
    lake.ingest(PRIVATE.steps([0]), project="p1")
    lose_entries(cluster, index)
    run_cli("rescue", cluster.config_path, GATEWAY, "--accept-loss", found := tmp_path / "found")
    orca, files = cluster.up().connect("orca"), list(found.iterdir())
    cluster.links.cut("kestrel", "orca")
    writer = orca.with_token(orca.issue_token("bo", "write", "orca")["token"])
    joined = b"".join(path.read_bytes() for path in files)
    (packed := tmp_path / "renamed.gz").write_bytes(gzip.compress(joined))
    for source in files, joined, packed:  # Orca has not heard of the rescue.
        with pytest.raises(cubelake.BadRequest, match="rescue has lost"):
            writer.ingest(source)
    cluster.links.heal("kestrel", "orca")

    def refusal():
        try:
            writer.ingest(list(grib.scan(joined)), dry_run=True)
        except cubelake.BadRequest as error:
            return str(error)

    assert "rescue has lost" in eventually(refusal)
    with pytest.raises(cubelake.BadRequest, match="rescue has lost"):
        orca.ingest(files)
    orca.ingest(files, project="p1")
    assert not outsider(orca).download(PRIVATE.request([0]), partial=True)


def test_a_rescue_reserves_found_keys_at_a_site_in_maintenance():
    state = State()
    state.tables.format, state.tables.maintenance = FORMAT, Maintenance(1, "closed")
    findings = Findings(state, False, 0, None, [], [], [], {}, runs={"lost"})
    asyncio.run(install(mock.AsyncMock(), findings, 0.0, 0.0))
    assert findings.view.record(of_unknown_project("lost")).reserved


def test_a_found_period_with_two_ends_is_not_opened_either(make_cluster, run_cli, tmp_path):
    cluster = make_cluster(sites=["kestrel", "orca"], settings={"sealing": False})
    lake, stated = cluster.connect("kestrel"), {"endoffset": "stated"}
    rain = field(0, {"paramId": 228228, "stepType": "accum", "stepRange": "0-6"}, 1)
    only_field(moved := memoryview(bytearray(rain))).identification[16] += 1  # its hour
    eventually(lambda: lake.ingest(RUN.steps([0]), project="p1"))
    cluster.links.cut("kestrel", "orca")
    index = settled_index(lake)
    lake.ingest(bytes(moved), project="p1", set=stated)
    lose_entries(cluster, index)
    run_cli("rescue", cluster.config_path, GATEWAY, "--accept-loss", found := tmp_path / "found")
    orca = cluster.up().connect("orca")
    cluster.links.heal("kestrel", "orca")

    def refusal():
        try:
            orca.ingest(found, set=stated, dry_run=True)
        except cubelake.BadRequest as error:
            return str(error)

    assert "rescue has lost" in eventually(refusal)


def test_an_admin_or_a_member_begins_an_open_run_after_a_rescue(rescued):
    lake, _, _ = rescued
    token = lake.issue_token("cy", "write", "kestrel", projects=["p1"])["token"]
    for writer, run in (lake, Simulation("0007")), (lake.with_token(token), Simulation("0008")):
        writer.ingest(run.steps([0]), project="-")
        writer.ingest(run.steps([1]))
        run.check_readable(outsider(lake), [0, 1])


def test_a_rescue_warns_of_the_withdrawals_that_it_may_undo(rescued):
    _, said, _ = rescued
    assert all(word in said for word in ("withdraw", "correct", "quota"))


def test_the_grace_after_a_rescue_does_not_rest_on_one_clock(rescued):
    lake, _, _ = rescued
    (step,) = lake.ingest(RUN.steps([0]), expires="1h").steps
    assert step.expires > time.time() + 2 * DAY


def test_a_published_run_stays_published_under_another_stream_name(rescued):
    lake, _, _ = rescued
    lake.ingest(PUBLISHED.steps([0, 1]), project="p1", stream="spin-up")
    lake.publish({"expver": PUBLISHED.expver})
    lake.ingest(PUBLISHED.steps([2]), stream="never-used")
    assert not outsider(lake).download(PUBLISHED.request(range(3)), partial=True).missing


def test_steps_that_had_expired_are_not_lost_after_a_rescue(make_cluster, run_cli, tmp_path):
    cluster = make_cluster(settings={"sealing": False, "seal_after": 0.5})
    lake = cluster.connect()
    settled_index(lake)
    lake.ingest(EXPIRING.steps([0]), expires="4s")
    index = lake.status()["catalog"]["index"]
    eventually(lambda: not volume_files(cluster, THREE))
    lose_entries(cluster, index)
    run_cli("rescue", cluster.config_path, GATEWAY, "--accept-loss", tmp_path / "found")
    settled = run_cli("settle", cluster.up(), "--timeout", 8, check=False)
    assert "lost" not in settled.stderr


def test_steps_that_had_expired_are_not_lost_once_silent_nodes_are_replaced(
    make_cluster, run_cli, tmp_path
):
    cluster = make_cluster(settings={"sealing": False, "seal_after": 0.5})
    lake = cluster.connect()
    settled_index(lake)
    lake.ingest(EXPIRING.steps([0]), expires="4s")
    index = lake.status()["catalog"]["index"]
    eventually(lambda: not volume_files(cluster, THREE))
    lose_entries(cluster, index)
    cluster.kill(ONE, TWO)
    run_cli("rescue", cluster.config_path, GATEWAY, "--accept-loss", tmp_path / "found")
    lake = cluster.up().connect()

    def reasons():
        return {gap.reason for gap in lake.download(EXPIRING.request([0]), partial=True).missing}

    eventually(lambda: reasons() == {"expired"})


def test_a_gateway_keeps_the_catalog_for_a_rescue_into_another_store(
    make_cluster, run_cli, tmp_path
):
    cluster = make_cluster()
    lake = cluster.connect()
    index = settled_index(lake)
    lake.ingest(RUN.steps(range(3)))
    cluster.kill(ONE, TWO, THREE)
    eventually(lambda: "none of the site's nodes" in cluster.processes.log(GATEWAY).read_text())
    config = cluster.config
    old = Path(config.sites["kestrel"].sqlite)
    config.sites["kestrel"].sqlite = str(old.with_name("moved.sqlite"))
    config.revisions = config.moves = {"kestrel": 1}
    for stage in "prepare", "stop":
        order = MoveOrder(stage, config.sites["kestrel"].store, 1)
        tell_gateways(config, cluster.folder, "kestrel", (), order)
    save_config(config, cluster.config_path)
    for suffix in "", "-wal", "-shm":
        Path(f"{old}{suffix}").unlink(missing_ok=True)
    forget_entries(cluster, THREE, index)
    lose_disks(cluster, ONE, TWO)
    cluster.start(THREE)
    said = run_cli("rescue", cluster.config_path, GATEWAY, "--accept-loss", tmp_path / "f").stdout
    assert "No acknowledged change to it is lost" in said
    cluster.stop(GATEWAY)
    cluster.start(GATEWAY)
    RUN.check_readable(lake, range(3))


def test_resuming_by_a_sequence_that_a_rescue_lost_skips_nothing(rescued):
    lake, _, _ = rescued
    lake.ingest(FOLLOWED.steps([2, 3]))
    with contextlib.suppress(cubelake.Conflict):
        events = lake.subscribe({"expver": FOLLOWED.expver}, after=2, timeout=0)
        assert len(list(events)) == 2
