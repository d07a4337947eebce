"""Clusters of real processes, always stopped and removed afterwards."""

import os
import shutil
import subprocess
import sys

import pytest

from cubelake.grib import codes
from cubelake.local import LocalCluster
from tests import choosing, ordering

CHANGES = pytest.StashKey()
# Short enough for tests to wait on, long enough for two busy cores.
FAST_SETTINGS = {
    "heartbeat": 0.25,
    "silence": 2.0,
    "site_deadline": 4.0,
    "repair_after": 4.0,
    "scrub_pause": 5.0,
    "threads": 2,
}


def remove(cluster):
    cluster.__exit__()
    shutil.rmtree(cluster.folder / "data", ignore_errors=True)  # the logs stay, to read


@pytest.fixture(scope="module")
def shared_cluster(tmp_path_factory):
    """Three sites of one gateway and three nodes. Use keys of your own, and break nothing.

    Each file has its own, because which files a worker gets is a matter of chance.
    """
    cluster = LocalCluster(tmp_path_factory.mktemp("shared"))
    try:
        yield cluster.up(gateways=1, settings={"threads": 2, "silence": 10, "site_deadline": 30})
    finally:
        remove(cluster)


def cluster_factory(tmp_path_factory):
    clusters = []

    def make(kind=LocalCluster, sites=("kestrel",), gateways=1, settings=None, start=True, **shape):
        clusters.append(cluster := kind(tmp_path_factory.mktemp("lake")))
        settings = FAST_SETTINGS | (settings or {})
        cluster.configure(sites=sites, gateways=gateways, settings=settings, **shape)
        return cluster.up() if start else cluster

    yield make
    for cluster in clusters:
        remove(cluster)


@pytest.fixture
def make_cluster(tmp_path_factory):
    """Makes private clusters: one site, one gateway and three nodes unless told otherwise."""
    yield from cluster_factory(tmp_path_factory)


@pytest.fixture(scope="module")
def make_module_cluster(tmp_path_factory):
    """As `make_cluster`, for clusters that last for a whole test file."""
    yield from cluster_factory(tmp_path_factory)


@pytest.fixture
def patient_client(monkeypatch):
    """It leaves no gateway for a short stall. A second try would find the first one's work done."""
    monkeypatch.setattr("cubelake.client.net.lateness.LATE", 30)


@pytest.fixture(scope="session")
def run_cli():
    """Runs the real command, and by default insists that it succeeds."""

    def run(*arguments, check=True, **options):
        command = [sys.executable, "-m", "cubelake", *map(_text, arguments)]
        done = subprocess.run(command, capture_output=True, text=True, **options)
        assert "Traceback" not in done.stderr, done.stderr
        assert done.returncode == 0 or not check, done.stderr
        return done

    return run


def _text(argument):
    return str(argument.folder if isinstance(argument, LocalCluster) else argument)


def pytest_addoption(parser):
    parser.addoption("--quick", action="store_true", help="run the cheap tests and a change's own")
    parser.addoption("--since", default="main", help="the revision that --quick compares with")


def pytest_configure(config):
    """Workers are told the change, since they must choose alike while files are being edited."""
    if hasattr(config, "workerinput"):
        config.stash[CHANGES] = config.workerinput["changes"]
    elif config.option.quick:
        config.stash[CHANGES] = choosing.changes_since(config.option.since)


@pytest.hookimpl(optionalhook=True)
def pytest_configure_node(node):
    node.workerinput["changes"] = node.config.stash.get(CHANGES, None)


def pytest_report_header(config):
    if config.option.quick:
        return f"quick: {len(config.stash[CHANGES])} files changed since {config.option.since}"


@pytest.hookimpl(trylast=True)
def pytest_collection_modifyitems(config, items):
    units = ordering.units_of(items, ordering.read_durations())
    if config.option.quick:
        units = choosing.choose(units, config.stash[CHANGES])
    items[:] = ordering.hand_out(units)


def pytest_runtest_setup():
    os.environ.pop("ECCODES_ECKIT_GEO", None)  # An earlier test may have imported earthkit-data.


def pytest_sessionstart():
    """ecCodes reads that setting once, when it first places cells. No test's import comes first."""
    eccodes = codes.library()
    handle = eccodes.codes_grib_new_from_samples("GRIB2")
    eccodes.codes_get_array(handle, "latitudes")
    eccodes.codes_release(handle)
