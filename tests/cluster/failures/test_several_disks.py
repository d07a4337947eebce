"""A node with several disks: each fails alone, and together they are one failure domain."""

import contextlib
import fcntl
import os

import psutil
import pytest

from checks.promises.faults import disks
from checks.promises.faults.preloads import Preload
from cubelake.config import DiskConfig, save_config
from tests.lake import BOX, Simulation, eventually, is_mended

NODE = "kestrel-node-1"
FIRST, SECOND, THIRD = (f"{NODE}-disk-{n}" for n in (1, 2, 3))
# Every step has volumes of its own, and nothing is repaired because of a silence.
SETTINGS = {"volume_bytes": 1, "repair_after": 3600, "sealing": False}


def seen(lake):
    return {disk["name"]: disk for disk in lake.status()["nodes"]}


def down(lake):
    return {name: disk["trouble"] for name, disk in seen(lake).items() if not disk["up"]}


def fill(lake):
    """Runs of one step, until every disk has some."""
    runs = []
    while not all(disk["volumes"] for disk in seen(lake).values()):
        runs.append(run := Simulation(f"{len(runs):04}"))
        lake.ingest(run.steps([0]))
    return runs


def check(lake, runs):
    for run in runs:
        run.check_readable(lake, [0])


def open_files(pid):
    for fd in os.listdir(f"/proc/{pid}/fd"):
        with contextlib.suppress(OSError):
            yield os.readlink(f"/proc/{pid}/fd/{fd}")


class Site:
    def __init__(self, cluster):
        self.cluster, self._preload = cluster, Preload(cluster.folder / "preload", "disk.c")
        environment = {
            "LD_PRELOAD": str(self._preload.library),
            "DISK_STATE_FILE": str(self._preload.file(FIRST)),
            "DISK_FOLDER": str(cluster.data(FIRST)),
        }
        cluster.start(NODE, env=environment, wait=False)
        self.lake = cluster.up().connect()
        self.runs = fill(self.lake)

    @contextlib.contextmanager
    def first_disk(self, state):
        with self._preload.file(FIRST).open() as gate:
            fcntl.flock(gate, fcntl.LOCK_EX)
            self._preload.set(FIRST, state)
            try:
                yield
            finally:
                self._preload.set(FIRST, disks.DiskState.SOUND)

    def put_in_a_new_first_disk(self):
        """The threads that wait for the old one go on waiting."""
        self._preload.set(FIRST, disks.DiskState.SOUND)
        self.cluster.data(FIRST).mkdir()

    def pull(self, name, to):
        self.cluster.data(name).rename(to)
        eventually(lambda: "there is no folder" in (down(self.lake).get(name) or ""))


@pytest.fixture(scope="module")
def running_site(make_module_cluster):
    return Site(make_module_cluster(disks=3, tls=True, settings=SETTINGS, start=False))


@pytest.fixture
def site(running_site):
    """Each test leaves it whole, and the node is never restarted."""
    pid = running_site.cluster.pid(NODE)
    yield running_site
    eventually(lambda: not down(running_site.lake) and is_mended(running_site.lake))
    check(running_site.lake, running_site.runs)
    assert running_site.cluster.pid(NODE) == pid


def test_a_gateway_has_one_set_of_connections_to_a_node(site):
    port = site.cluster.config.locate(NODE).section.port
    connections = psutil.Process(site.cluster.pid("kestrel-gateway-1")).net_connections()
    assert 0 < sum(bool(one.raddr) and one.raddr.port == port for one in connections) <= 7


def test_no_node_has_two_copies_of_a_volume(site):
    for node in site.cluster.config.sites["kestrel"].nodes:
        folders = [site.cluster.data(disk.name) for disk in node.disks]
        held = [path.name for one in folders for path in one.glob("v1/volumes/*.data")]
        assert len(set(held)) == len(held) >= len(site.runs)


def test_a_hung_disk_is_replaced_while_the_others_serve(site, tmp_path):
    lake, run, before = site.lake, Simulation("hung"), seen(site.lake)[FIRST]["disk"]
    with site.first_disk(disks.DiskState.HUNG):
        check(lake, site.runs)
        lake.ingest(run.steps(range(3)))
        eventually(lambda: "has not answered" in (down(lake).get(FIRST) or ""))
        eventually(lambda: list(down(lake)) == [FIRST])
        run.check_readable(lake, range(3))
        site.pull(FIRST, tmp_path / "hung")
        site.put_in_a_new_first_disk()
        eventually(lambda: not down(lake) and is_mended(lake))
    assert seen(lake)[FIRST]["disk"] != before
    assert seen(lake)[FIRST]["volumes"]
    pid = site.cluster.pid(NODE)
    eventually(lambda: not any(str(tmp_path) in path for path in open_files(pid)))


def test_tools_name_the_disk_that_fails(site, run_cli):
    config = site.cluster.config_path
    with site.first_disk(disks.DiskState.FAILING):
        eventually(lambda: "its disk fails" in (down(site.lake).get(FIRST) or ""))
        assert f"{FIRST}: its disk fails" in run_cli("health", config, NODE, check=False).stderr
        run_cli("health", config, SECOND, "--wait", 60)
        rows = [line.split()[:2] for line in run_cli("status", site.cluster).stdout.splitlines()]
        assert [FIRST, "SILENT"] in rows
        assert f"{SECOND} keeps" in run_cli("cleanup", config, SECOND).stdout


def test_swapped_disks_keep_what_they_hold(site, tmp_path):
    before = seen(site.lake)
    for name in (SECOND, THIRD):
        site.pull(name, tmp_path / name)
    (tmp_path / SECOND).rename(site.cluster.data(THIRD))
    (tmp_path / THIRD).rename(site.cluster.data(SECOND))
    eventually(lambda: not down(site.lake))
    assert seen(site.lake)[SECOND]["disk"] == before[THIRD]["disk"]
    assert seen(site.lake)[THIRD]["disk"] == before[SECOND]["disk"]


def test_a_disk_that_is_rolled_back_in_place_catches_up(site, tmp_path):
    folder, lake = site.cluster.data(SECOND), site.lake

    def held():
        return {path.name for path in folder.glob("v1/volumes/*.data")}

    site.cluster.pause(NODE)
    disks.copy(folder, tmp_path / "old")
    site.cluster.resume(NODE)
    old = held()
    while not held() - old:
        site.runs.append(run := Simulation(f"{len(site.runs):04}"))
        lake.ingest(run.steps([0]))
    probe = (tmp_path / "old/v1/probe").read_bytes()
    eventually(lambda: (folder / "v1/probe").read_bytes() != probe)
    new = held() - old
    site.cluster.pause(NODE)
    disks.write_back(tmp_path / "old", folder)
    site.cluster.resume(NODE)
    eventually(
        lambda: "gone back to an earlier state" in site.cluster.processes.log(NODE).read_text()
    )
    eventually(lambda: new <= held())


def test_a_disk_is_drained_onto_the_others_of_its_node(site):
    site.lake.drain(THIRD)
    eventually(lambda: not seen(site.lake)[THIRD]["volumes"])
    assert sum(seen(site.lake)[name]["volumes"] for name in (FIRST, SECOND)) >= len(site.runs)
    site.lake.drain(NODE, None, False)
    assert not seen(site.lake)[THIRD]["draining"]


def test_a_disk_is_added_and_taken_out_while_the_others_serve(site):
    cluster, lake, name = site.cluster, site.lake, f"{NODE}-new"
    before, config, folder = cluster.config, cluster.config, cluster.data(FIRST).with_name(name)
    cluster.config_path.write_text("sites: [half written")
    eventually(lambda: "keeps its list of disks" in cluster.processes.log(NODE).read_text())
    folder.mkdir()
    config.locate(NODE).section.disks.append(DiskConfig(name, str(folder)))
    save_config(config, cluster.config_path)
    cluster.reload()
    eventually(lambda: seen(lake)[name]["up"])
    while not seen(lake)[name]["volumes"]:
        site.runs.append(run := Simulation(f"{len(site.runs):04}"))
        lake.ingest(run.steps([0]))
    check(lake, site.runs)

    lake.drain(name)
    eventually(lambda: not seen(lake)[name]["volumes"])
    save_config(before, cluster.config_path)
    eventually(lambda: "config lacks it" in (down(lake).get(name) or ""))
    cluster.reload()
    eventually(lambda: not any(str(folder) in path for path in open_files(cluster.pid(NODE))))


def test_joining_nodes_copies_nothing_and_the_site_outlives_any_of_them(make_cluster):
    cluster = make_cluster(nodes=6, settings=SETTINGS, start=False)
    config = cluster.config
    nodes = config.sites["kestrel"].nodes
    for at, node in enumerate(nodes):
        node.domain = f"machine-{at // 2}"
    save_config(config, cluster.config_path)
    runs = fill(lake := cluster.up().connect())
    eventually(lambda: is_mended(lake))
    placed = {disk["disk"]: disk["volumes"] for disk in seen(lake).values()}

    cluster.stop(*cluster.names(role="node"))
    for pair in zip(nodes[::2], nodes[1::2], strict=True):
        pair[0].disks, pair[0].data = [DiskConfig(f"{n.name}-disk", n.data) for n in pair], ""
    del nodes[1::2]
    save_config(config, cluster.config_path)
    cluster.start(*cluster.names(role="node"), wait=False)
    eventually(lambda: "reload" in (down(lake).get(NODE) or ""))
    cluster.reload()
    eventually(lambda: not down(lake) and is_mended(lake))
    assert not lake.status()["failing_jobs"]
    assert {disk["disk"]: disk["volumes"] for disk in seen(lake).values()} == placed
    assert not any(disk["counters"].get("written_bytes") for disk in seen(lake).values())
    cluster.kill(NODE)
    check(lake, runs)


def test_a_request_bundles_its_reads_of_a_node_and_goes_round_its_one_slow_disk(make_cluster):
    # No watchdog helps in this time. Each step's two copies are on any two of the four disks.
    settings = SETTINGS | {"silence": 600, "lane_step_bytes": 1}
    site = Site(make_cluster(nodes=1, disks=4, copies=2, settings=settings, start=False))
    lake, runs = site.lake, [Simulation(f"a{n:03}") for n in range(24)]
    for run in runs:
        lake.ingest(run.steps([0]))
    request = runs[0].request([0], feature=BOX) | {"expver": [run.expver for run in runs]}

    def values():
        return [series.values.tobytes() for series in lake.extract(request).series()]

    def counted(name):
        return sum(disk["counters"].get(name, 0) for disk in seen(lake).values())

    expected = values()
    eventually(lambda: counted("bundled_reads"))
    with site.first_disk(disks.DiskState.HUNG_READS):
        assert values() == expected
        assert not down(lake)
