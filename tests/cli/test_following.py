"""A running job pipes its output into `cubelake ingest --follow`."""

import json
import subprocess
import sys

import pytest

from cubelake.errors import Incomplete
from tests.lake import Simulation


def following(cluster, *options, folder=None):
    arguments = ["ingest", str(cluster.folder), "-", "--follow", "--site", "orca", *options]
    pipes = dict.fromkeys(["stdin", "stdout", "stderr"], subprocess.PIPE)
    command = [sys.executable, "-m", "cubelake", *arguments]
    return subprocess.Popen(command, bufsize=0, cwd=folder, **pipes)


def days_of(lake, run):
    return sorted({key["date"][-1] for key in lake.keys({"expver": run.expver})})


def test_each_step_is_saved_when_its_simulations_next_time_begins(shared_cluster):
    lake, run, other = shared_cluster.connect(), Simulation("f001"), Simulation("f002")
    with following(shared_cluster, "--json", "--fields", "2") as job:
        job.stdin.write(run.field(0) + other.steps([0]) + run.field(0, "msl") + run.field(1))
        assert json.loads(job.stdout.readline())["fields"] == 2
        assert days_of(lake, run) == ["1"]
        with pytest.raises(Incomplete):
            lake.download(other.request([0]))
        rest, errors = job.communicate(run.field(1, "msl") + run.steps([2]))
    assert job.returncode == 0, errors
    assert [json.loads(line)["fields"] for line in rest.splitlines()] == [2, 2, 2]
    run.check_readable(lake, range(3))
    other.check_readable(lake, [0])


def test_a_job_that_dies_inside_a_message_leaves_no_part_of_its_last_step(shared_cluster):
    lake, run = shared_cluster.connect(), Simulation("f003")
    with following(shared_cluster) as job:
        receipts, errors = job.communicate(run.steps([0, 1])[:-100])
    assert job.returncode == 1 and receipts.count(b"1 step saved") == 1
    assert receipts.startswith(b"date=19900101,time=0000 at orca: 2 fields")
    assert b"the message is cut" in errors and b"Traceback" not in errors
    assert days_of(lake, run) == ["1"]


@pytest.mark.parametrize(("expver", "options"), [("f004", ["--fields", "2"]), ("f005", [])])
def test_a_last_step_that_may_be_short_is_kept_in_a_file(shared_cluster, tmp_path, expver, options):
    lake, run = shared_cluster.connect(), Simulation(expver)
    with following(shared_cluster, *options, folder=tmp_path) as job:
        _, errors = job.communicate(run.field(0) + run.steps([1]) + run.field(2))
    (kept,) = tmp_path.iterdir()
    assert job.returncode == 1 and kept.name.encode() in errors
    assert kept.read_bytes() == run.field(2)
    assert days_of(lake, run) == ["1", "2"]


def test_a_forecasts_last_step_is_saved_when_the_next_forecast_begins(shared_cluster, tmp_path):
    lake, run = shared_cluster.connect(), Simulation("f006")
    with following(
        shared_cluster,
        "--set",
        "class=od",
        "--set",
        "stream=oper",
        "--set",
        "step=0",
        folder=tmp_path,
    ) as job:
        receipts, _ = job.communicate(run.steps([0]) + run.field(1))
    assert job.returncode == 1 and b"_19900101-0000: 1 step saved" in receipts
    assert days_of(lake, run) == ["1"]
