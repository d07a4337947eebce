"""Clusters of real processes, always stopped and removed afterwards."""

import os
import shutil
import subprocess
import sys

import pytest

from cubelake.grib import codes
from cubelake.local import LocalCluster

LONGEST_FILES = {
    "test_long_histories.py",
    "test_model_histories.py",
    "test_open_histories.py",
    "test_old_bugs.py",
    "test_rolling_upgrade.py",
    "test_runs.py",
    "test_promise_bugs.py",
    "test_manual.py",
    "test_planted_bugs.py",
    "test_under_faults.py",
}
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


def pytest_collection_modifyitems(items):
    """The longest files start first, so that no worker is left to run one of them alone."""
    items.sort(key=lambda item: item.path.name not in LONGEST_FILES)


def pytest_runtest_setup():
    os.environ.pop("ECCODES_ECKIT_GEO", None)  # An earlier test may have imported earthkit-data.


def pytest_sessionstart():
    """ecCodes reads that setting once, when it first places cells. No test's import comes first."""
    eccodes = codes.library()
    handle = eccodes.codes_grib_new_from_samples("GRIB2")
    eccodes.codes_get_array(handle, "latitudes")
    eccodes.codes_release(handle)
