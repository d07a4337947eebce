"""Writers that begin at the same moment."""

import contextlib
import subprocess
import sys
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest

import cubelake
from tests.lake import Simulation, eventually

# One thread ingests while the other is held inside its first import of `cubelake.grib`.
FIRST_UPLOADS = """
import sys, threading, time
from concurrent.futures import ThreadPoolExecutor
import cubelake

lake, importing = cubelake.connect(sys.argv[1]), threading.Event()
large, small = (open(path, "rb").read() for path in sys.argv[2:])

def hold(event, arguments):
    if event == "import" and arguments[0] == "cubelake.grib.codes" and not importing.is_set():
        importing.set()
        time.sleep(2)

def step():
    try:
        with lake.step() as step:
            step.put(large)
    finally:
        importing.set()

sys.addaudithook(hold)
stepping = ThreadPoolExecutor().submit(step)
importing.wait()
lake.ingest(small)
stepping.result()
"""


@pytest.fixture(scope="module")
def cluster(make_module_cluster):
    cluster = make_module_cluster(sites=("orca", "lynx"))
    cluster.links.set("orca", "lynx", delay=0.1)
    return cluster


@pytest.mark.parametrize("replace", [False, True])
def test_other_bytes_for_one_key_at_two_sites_leave_one_version(cluster, replace):
    lake, expver = cluster.connect("orca"), f"r00{replace:d}"
    versions = {"orca": Simulation(expver, seed=1), "lynx": Simulation(expver, seed=2)}
    for day, (site, run) in enumerate(versions.items()):
        lake.ingest(run.steps([day]), site)

    def send(site):
        with contextlib.suppress(cubelake.Conflict):
            lake.ingest(versions[site].steps([2]), site, replace=replace)

    with ThreadPoolExecutor(2) as threads:
        list(threads.map(send, versions))
    requests = (run.request([2], site=site) for site, run in versions.items())
    assert not all(len(lake.download(request, partial=True)) for request in requests)


def test_other_bytes_that_race_a_reinstatement_at_another_site_leave_one_version(cluster):
    lake, old, new = cluster.connect("orca"), Simulation("r004"), Simulation("r004", seed=1)
    lake.ingest(old.steps([0]), "lynx")
    lake.ingest(old.steps([1]))
    lake.withdraw(old.request([1]), "a slip")
    with ThreadPoolExecutor(1) as threads, contextlib.suppress(cubelake.Conflict):
        threads.submit(lake.reinstate, old.request([1]), site="orca")
        lake.ingest(new.steps([1]), "lynx")
    requests = (old.request([1], site=site) for site in ("orca", "lynx"))
    assert not all(len(lake.download(request, partial=True)) for request in requests)


def test_threads_may_make_their_first_uploads_together(cluster, tmp_path):
    large, small = tmp_path / "large", tmp_path / "small"
    large.write_bytes(Simulation("r002", nside=1024).field(0))
    small.write_bytes(Simulation("r003").field(0))
    command = [sys.executable, "-c", FIRST_UPLOADS, cluster.folder, large, small]
    done = subprocess.run(command, capture_output=True, text=True, timeout=120)
    assert done.returncode == 0, done.stderr


def test_a_long_upload_is_saved_while_another_site_writes_other_variables(cluster):
    run, done = Simulation("r020"), threading.Event()
    lake = cluster.connect("orca", timeouts=cubelake.Timeouts(retry=0))
    lake.ingest(run.field(0))

    def write(first):
        job = cluster.connect("lynx")
        for day in range(first, 999, 3):
            if not done.is_set():
                job.ingest(run.field(day))

    with ThreadPoolExecutor(4) as threads:
        for first in 1, 2, 3:
            threads.submit(write, first)
        eventually(lambda: list(lake.keys(run.request([7], ["2t"]), partial=True)))
        upload = threads.submit(lake.ingest, run.steps([0, 999], ["msl"]))
        upload.add_done_callback(lambda _: done.set())
    assert not upload.exception()
