"""A running job pipes its output into `cubelake ingest --follow`."""

import itertools
import json
import subprocess
import sys

import eccodes
import pytest

from cubelake.errors import Incomplete
from tests.as_a_user import grib
from tests.lake import Simulation, eventually


def following(cluster, *options, folder):
    """The command leaves the steps that it does not save in `folder`."""
    arguments = ["ingest", str(cluster.folder), "-", "--follow", "--site", "orca", *options]
    pipes = dict.fromkeys(["stdin", "stdout", "stderr"], subprocess.PIPE)
    command = [sys.executable, "-m", "cubelake", *arguments]
    return subprocess.Popen(command, bufsize=0, cwd=folder, **pipes)


def days_of(lake, run):
    return sorted({key["date"][-1] for key in lake.keys({"expver": run.expver})})


def test_each_step_is_saved_when_its_simulations_next_time_begins(shared_cluster, tmp_path):
    lake, run, other = shared_cluster.connect(), Simulation("f001"), Simulation("f002")
    with following(shared_cluster, "--json", "--fields", "4", folder=tmp_path) as job:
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


def test_a_job_that_dies_inside_a_message_leaves_no_part_of_its_last_step(shared_cluster, tmp_path):
    lake, run = shared_cluster.connect(), Simulation("f003")
    with following(shared_cluster, folder=tmp_path) as job:
        receipts, errors = job.communicate(run.steps([0, 1])[:-100])
    assert job.returncode == 1 and receipts.count(b"1 step saved") == 1
    assert receipts.startswith(b"date=19900101,time=0000 at orca: 2 fields")
    assert b"the message is cut" in errors and b"Traceback" not in errors
    assert days_of(lake, run) == ["1"]


@pytest.mark.parametrize(
    ("expver", "options"), [("f004", ["--fields", "2", "--smaller-step", "1"]), ("f005", [])]
)
def test_a_last_step_that_may_be_short_is_kept_in_a_file(shared_cluster, tmp_path, expver, options):
    lake, run = shared_cluster.connect(), Simulation(expver)
    with following(shared_cluster, *options, folder=tmp_path) as job:
        _, errors = job.communicate(run.field(0) + run.steps([1]) + run.field(2))
    (kept,) = tmp_path.iterdir()
    assert job.returncode == 1 and kept.name.encode() in errors
    assert kept.read_bytes() == run.field(2)
    assert days_of(lake, run) == ["1", "2"]


def test_the_number_of_fields_is_that_of_all_last_steps_together(shared_cluster, tmp_path):
    lake, runs = shared_cluster.connect(), [Simulation("f007"), Simulation("f008")]
    with following(shared_cluster, "--fields", "4", folder=tmp_path) as job:
        job.communicate(runs[0].steps([0], ("2t", "msl", "10u", "10v")) + runs[1].field(0))
    assert job.returncode == 1 and not list(lake.keys({"expver": "f007/f008"}, partial=True))


def test_another_run_in_the_stream_saves_no_half_step_of_a_dead_job(shared_cluster, tmp_path):
    run, options = Simulation("f014"), ["--stream", "f014", "--fields", "2"]
    with following(shared_cluster, *options, folder=tmp_path) as job:
        _, errors = job.communicate(
            run.steps([0]) + run.field(1) + Simulation("f015").steps([3, 4])
        )
    assert b"last-step" in errors, errors
    (kept,) = tmp_path.iterdir()
    assert job.returncode == 1 and kept.read_bytes().startswith(run.field(1))
    assert days_of(shared_cluster.connect(), run) == ["1"]


def forecast(run, day, step, params=("2t", "msl")):
    def at_step(message):
        handle = eccodes.codes_new_from_message(message)
        eccodes.codes_set(handle, "step", step)
        message = eccodes.codes_get_message(handle)
        eccodes.codes_release(handle)
        return message

    return b"".join(at_step(run.field(day, param)) for param in params)


def follow_forecasts(cluster, folder, output, *options):
    """Returns the command's status, and the number of fields in each step that it saved."""
    keys = "--set", "class=od", "--set", "stream=oper"
    with following(cluster, "--json", *keys, *options, folder=folder) as job:
        receipts, _ = job.communicate(b"".join(output))
    return job.returncode, [json.loads(line)["fields"] for line in receipts.splitlines()]


@pytest.mark.parametrize(("expver", "steps"), [("f006", [6, 12]), ("f009", [6])])
def test_a_forecasts_last_step_is_saved_when_the_next_forecast_begins(
    shared_cluster, tmp_path, expver, steps
):
    run, options = Simulation(expver), ["--fields", "2"]
    output = [*(forecast(run, 0, step) for step in steps), forecast(run, 1, 6, ["2t"])]
    assert follow_forecasts(shared_cluster, tmp_path, output, *options) == (1, [2] * len(steps))


@pytest.mark.parametrize(("expver", "options"), [("f010", []), ("f011", ["--fields", "2"])])
def test_half_a_step_is_not_saved_because_the_next_forecast_begins(
    shared_cluster, tmp_path, expver, options
):
    run = Simulation(expver)
    half = forecast(run, 0, 12, ["2t"])
    output = forecast(run, 0, 6), half, forecast(run, 1, 6), forecast(run, 1, 12, ["2t"])
    assert follow_forecasts(shared_cluster, tmp_path, output, *options) == (1, [2, 2])
    (kept,) = tmp_path.iterdir()
    assert kept.read_bytes() == half + output[-1]


def test_half_a_step_is_not_saved_because_it_is_as_large_as_step_0(shared_cluster, tmp_path):
    run = Simulation("f013")
    output = [forecast(run, day, step, ["2t"]) for day, step in [(0, 0), (0, 6), (1, 0)]]
    assert follow_forecasts(shared_cluster, tmp_path, output) == (1, [1])
    (kept,) = tmp_path.iterdir()
    assert kept.read_bytes() == b"".join(output[1:])


def test_two_forecasts_may_be_written_field_by_field_in_turn(shared_cluster, tmp_path):
    run, order = Simulation("f012"), itertools.product((6, 12), ("2t", "msl"), (0, 1))
    output = [forecast(run, day, step, [param]) for step, param, day in order]
    assert follow_forecasts(shared_cluster, tmp_path, output, "--fields", "4") == (0, [2] * 4)


@pytest.mark.parametrize(
    ("expver", "sizes", "smaller", "short"),
    [
        ("f016", "212", "", [1]),
        ("f017", "2212212", "", [2, 5]),
        ("f018", "21212", "", [1, 3]),
        ("f019", "211121112", "1", []),
        ("f020", "1122", "", [0, 1]),
        ("f021", "31213", "12", []),
        ("f027", "31213", "2", [1, 3]),
    ],
)
def test_a_smaller_step_is_saved_only_if_its_writer_has_named_its_size(
    shared_cluster, tmp_path, expver, sizes, smaller, short
):
    run = Simulation(expver)
    steps = [run.steps([day], ("2t", "msl", "10u")[: int(n)]) for day, n in enumerate(sizes)]
    options = ["--fields", sizes[-1], *(f"--smaller-step={size}" for size in smaller)]
    with following(shared_cluster, *options, folder=tmp_path) as job:
        _, errors = job.communicate(b"".join(steps))
    assert job.returncode == bool(short), errors
    assert {file.read_bytes() for file in tmp_path.iterdir()} == {steps[day] for day in short}
    saved = shared_cluster.connect().keys({"expver": expver}, partial=True)
    days = sorted(int(key["date"][-1]) - 1 for key in saved)
    assert days == [day for day, n in enumerate(sizes) if day not in short for _ in range(int(n))]


def total(date, step, expver):
    keys = {"expver": expver, "dataDate": date, "dataTime": 0, "paramId": 228, "stepType": "accum"}
    handle = eccodes.codes_new_from_message(grib(date, 0, step, 167, expver))
    for key, value in (keys | {"stepRange": f"0-{step}"}).items():
        eccodes.codes_set(handle, key, value)
    message = eccodes.codes_get_message(handle)
    eccodes.codes_release(handle)
    return message


@pytest.mark.parametrize(("expver", "lacks_a_total"), [("f030", True), ("f034", False)])
def test_each_forecast_of_a_pipe_may_begin_without_its_totals(
    shared_cluster, tmp_path, expver, lacks_a_total
):
    output = []
    for date, step in itertools.product((20000101, 20000102, 20000103), (0, 6, 12)):
        output.append(grib(date, 0, step, 167, expver))
        if step:
            output.append(
                total(date, step, expver) if lacks_a_total else grib(date, 0, step, 151, expver)
            )
    with following(shared_cluster, "--fields", "2", folder=tmp_path) as job:
        _, errors = job.communicate(b"".join(output))
    assert job.returncode == (not lacks_a_total), errors
    saved = list(shared_cluster.connect().keys({"expver": expver}, partial=True))
    assert len(saved) == (15 if lacks_a_total else 12)


def test_the_next_forecasts_first_step_does_not_excuse_a_short_one(shared_cluster, tmp_path):
    fields = list(itertools.product((0, 6, 12, 18), (167, 151)))
    first, second = (
        [grib(date, 0, step, param, "f032") for step, param in fields]
        for date in (20000101, 20000102)
    )
    with following(shared_cluster, "--fields", "2", folder=tmp_path) as job:
        job.communicate(b"".join(first[:-1] + second))
    assert job.returncode == 1
    assert [file.read_bytes() for file in tmp_path.iterdir()] == [first[-2]]


def test_the_last_forecast_may_have_the_small_steps_of_the_others(shared_cluster, tmp_path):
    fields = (0, 167), (0, 151), (3, 167), (6, 167), (6, 151)
    dates = 20000101, 20000102, 20000103
    output = [grib(date, 0, step, param, "f033") for date in dates for step, param in fields]
    with following(shared_cluster, "--fields", "2", "--smaller-step", "1", folder=tmp_path) as job:
        job.communicate(b"".join(output))
    assert job.returncode == 0


def test_a_short_step_lies_in_a_file_until_it_is_written_again(shared_cluster, tmp_path):
    run = Simulation("f031")
    with following(shared_cluster, "--fields", "2", folder=tmp_path) as job:
        job.stdin.write(run.steps([0, 1]) + run.field(2) + run.steps([3, 4, 5]))
        job.stdin.flush()
        eventually(lambda: [file.read_bytes() for file in tmp_path.iterdir()] == [run.field(2)])
        _, errors = job.communicate(run.steps([2, 6]))
    assert job.returncode == 0 and not list(tmp_path.iterdir()), errors
    run.check_readable(shared_cluster.connect(), range(7))


def test_a_job_that_restarts_in_the_pipe_shows_no_half_step(shared_cluster, tmp_path):
    run = Simulation("f022")
    with following(shared_cluster, "--json", "--fields", "2", folder=tmp_path) as job:
        receipts, errors = job.communicate(run.steps([0, 1]) + run.field(2) + run.steps([1, 2, 3]))
    assert job.returncode == 0 and not list(tmp_path.iterdir()), errors
    assert len(receipts.splitlines()) == 5
    run.check_readable(shared_cluster.connect(), range(4))


@pytest.mark.parametrize(
    ("expver", "fields", "cut", "days"),
    [("f023", "2", 1, ["1"]), ("f024", "2", 0, ["1", "2"]), ("f025", "3", 0, ["1", "2"])],
)
def test_a_repeated_message_makes_up_for_no_field(
    shared_cluster, tmp_path, expver, fields, cut, days
):
    run = Simulation(expver)
    sent = [run.field(day, param) for day in (0, 1) for param in ("2t", "2t", "msl")]
    with following(shared_cluster, "--fields", fields, folder=tmp_path) as job:
        job.communicate(b"".join(sent[: len(sent) - cut]))
    assert (job.returncode, days_of(shared_cluster.connect(), run)) == (cut, days)


def test_a_step_that_the_lake_refuses_is_kept_in_a_file(shared_cluster, tmp_path):
    run = Simulation("f026")
    shared_cluster.connect().ingest(Simulation("f026", seed=1).steps([1]), "orca")
    with following(shared_cluster, "--fields", "2", folder=tmp_path) as job:
        _, errors = job.communicate(run.steps([0, 1]))
    (kept,) = tmp_path.iterdir()
    assert job.returncode and kept.name.encode() in errors
    assert kept.read_bytes() == run.steps([1])


def test_a_step_under_way_is_kept_at_a_jobs_time_limit(shared_cluster, tmp_path):
    run = Simulation("f028")
    with following(shared_cluster, "--json", "--fields", "2", folder=tmp_path) as job:
        job.stdin.write(run.steps([0]) + run.field(1))
        job.stdout.readline()
        job.terminate()
        job.wait()
        errors = job.stderr.read()
    (kept,) = tmp_path.iterdir()
    assert job.returncode and kept.name.encode() in errors
    assert kept.read_bytes() == run.field(1)
