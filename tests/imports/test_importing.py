"""`cubelake import` of a folder, as a centre would run it."""

import gzip
import json
import random
import subprocess
import sys

import numpy as np
import pytest
import xarray as xr

import cubelake
from cubelake.client.imports import listing
from cubelake.client.imports.sources import SourceFile
from cubelake.client.write import spool
from tests import gribs
from tests.lake import PARAMS, Simulation


def by_variable(folder, run, days, params=PARAMS):
    """A file for each variable, so that every step spans several."""
    folder.mkdir(parents=True, exist_ok=True)
    for param in params:
        (folder / f"{param}-{days[0]}.grib2").write_bytes(run.steps(days, [param]))
    return folder


def stored(lake, run):
    return sorted(lake.download({"expver": run.expver, "param": "all", "date": "all"}).messages())


def fields(run, days, params=PARAMS):
    return sorted(run.field(day, param) for day in days for param in params)


@pytest.fixture
def imports(shared_cluster, run_cli):
    def run(source, *options, check=True):
        return run_cli("import", shared_cluster, source, "--site", "orca", *options, check=check)

    return run


def test_a_repeat_takes_only_what_is_new(shared_cluster, imports, tmp_path):
    run, lake = Simulation("i001"), shared_cluster.connect()
    by_variable(tmp_path / "1990", run, range(40))
    (tmp_path / "README.md").write_text("The control run")
    planned = imports(tmp_path, "--dry-run").stdout
    assert "would import 80 fields" in planned and "in at least 0:00:" in planned
    with pytest.raises(cubelake.Incomplete, match="absent"):
        stored(lake, run)
    said = imports(tmp_path, "--expires", "90d").stdout
    assert "imported 80 fields" in said and "has every field" in said and "expires before" in said
    by_variable(tmp_path / "1991", run, range(40, 50))
    report = json.loads(imports(tmp_path, "--json").stdout)
    assert (report["fields"], report["already_there"], report["lacking"]) == (20, 80, 0)
    assert stored(lake, run) == fields(run, range(50))
    run.check_readable(lake, range(50))


def test_values_are_read_once_and_not_at_all_by_a_repeat(shared_cluster, tmp_path, monkeypatch):
    run, lake, counts = Simulation("i002", nside=64), shared_cluster.connect("orca"), []
    size = sum(path.stat().st_size for path in by_variable(tmp_path, run, range(5)).iterdir())

    def counting(file, offset, length, read=spool.read_at):
        counts.append(length)
        return read(file, offset, length)

    monkeypatch.setattr(listing, "read_at", counting)
    monkeypatch.setattr(spool, "read_at", counting)
    assert lake.import_archive(tmp_path).bytes == size
    assert size <= sum(counts) < 1.02 * size
    counts.clear()
    assert lake.import_archive(tmp_path).already_there == 10
    assert sum(counts) < 0.02 * size


def test_a_selection_says_what_it_left_out(shared_cluster, imports, tmp_path):
    run = Simulation("i003")
    by_variable(tmp_path, run, range(10), ["2t", "msl", "10u"])
    options = "--select", "param=2t,date=1990-01-03/to/1990-01-06", "--select", "param=165"
    said = imports(tmp_path, *options).stdout
    assert "22 fields, and all of msl" in said and "`all` get only what was imported" in said
    assert stored(shared_cluster.connect(), run) == fields(run, range(2, 6), ["2t", "10u"])
    nothing = imports(tmp_path, "--select", "param=tp", check=False)
    assert nothing.returncode and "none of the 30 fields" in nothing.stderr


def test_workers_share_whole_consecutive_steps(shared_cluster, tmp_path):
    run, lake = Simulation("i004"), shared_cluster.connect("orca")
    by_variable(tmp_path, run, range(9))
    second = lake.import_archive(tmp_path, worker=(2, 3))
    assert (second.fields, second.of_other_workers, second.is_whole) == (6, 12, True)
    assert stored(lake, run) == fields(run, range(3, 6))
    lake.import_archive(tmp_path, worker=(3, 3))
    assert lake.import_archive(tmp_path, worker=(1, 3)).of_other_workers == 0
    assert lake.import_archive(tmp_path, worker=(40, 50)).fields == 0
    run.check_readable(lake, range(9))


def test_three_workers_that_are_killed_at_random_end_with_exactly_the_source(
    shared_cluster, tmp_path
):
    runs, dice = [Simulation(f"k{number:03}", nside=2) for number in range(24)], random.Random(1)
    for run in runs:
        by_variable(tmp_path / run.expver, run, range(7))
    script = """if True:
        import itertools, os, sys, time, cubelake
        lake, source, worker, batches, pause = sys.argv[1:]
        calls = itertools.count()
        def die(done, total):  # while other threads are sending
            if next(calls) == int(batches):
                time.sleep(float(pause))
                os.kill(os.getpid(), 9)
        cubelake.connect(lake).import_archive(source, "lynx", worker=(int(worker), 3), progress=die)
    """

    def run_workers(most_batches):
        moments = [(one, dice.randint(*most_batches), dice.uniform(0, 0.02)) for one in (1, 2, 3)]
        command = [sys.executable, "-c", script, shared_cluster.folder, tmp_path]
        workers = [subprocess.Popen([*command, *map(str, own)]) for own in moments]
        return [one.wait() for one in workers]

    assert run_workers((1, 2)) == [-9] * 3
    assert set(run_workers((1, 3))) <= {0, -9}
    assert run_workers((99, 99)) == [0] * 3
    lake = shared_cluster.connect()
    for run in runs:
        assert stored(lake, run) == fields(run, range(7))


def test_three_workers_that_are_killed_inside_one_long_run_end_with_exactly_the_source(
    shared_cluster, tmp_path
):
    run, dice = Simulation("k100", nside=2), random.Random(2)
    for first in range(0, 600, 100):
        by_variable(tmp_path, run, range(first, first + 100))
    script = """if True:
        import itertools, os, sys, time, cubelake
        from cubelake.client.imports import run
        from cubelake.client.net.exchange import Exchange
        from cubelake.client.write import ingest
        lake, source, worker, turn, pause = sys.argv[1:]
        run.BATCH_FIELDS = ingest.BATCH_FIELDS = 20
        turns, send = itertools.count(), Exchange._send
        def send_or_die(*arguments):  # inside a body, or while the site commits it
            send(*arguments)
            if next(turns) == int(turn):
                time.sleep(float(pause))
                os.kill(os.getpid(), 9)
        Exchange._send = send_or_die
        report = cubelake.connect(lake).import_archive(source, "lynx", worker=(int(worker), 3))
        sys.exit(not report.is_whole)
    """

    def run_workers(least, most):
        moments = [(one, dice.randint(least, most), dice.uniform(0, 0.02)) for one in (1, 2, 3)]
        command = [sys.executable, "-c", script, shared_cluster.folder, tmp_path]
        workers = [subprocess.Popen([*command, *map(str, own)]) for own in moments]
        return [one.wait() for one in workers]

    assert run_workers(20, 100) == [-9] * 3
    for _ in range(2):
        assert set(run_workers(1, 100)) <= {0, -9}
    assert run_workers(-1, -1) == [0] * 3
    assert stored(shared_cluster.connect(), run) == fields(run, range(600))


def test_the_halves_of_a_long_run_share_no_volume(make_cluster, tmp_path, monkeypatch):
    """Or else their fields would alternate, and the catalog would keep an extent for each."""
    run, lake = Simulation("i020", nside=2), make_cluster().connect()
    monkeypatch.setattr("cubelake.client.imports.run.BATCH_FIELDS", 4)
    assert lake.import_archive(by_variable(tmp_path, run, range(20))).is_whole
    assert lake.status()["catalog"]["volumes"] == 2
    run.check_readable(lake, range(20))


def test_small_messages_are_listed_in_few_reads(tmp_path, monkeypatch):
    run, reads = Simulation("i021", nside=2), []
    (path := tmp_path / "all.grib").write_bytes(run.steps(range(500), PARAMS))
    monkeypatch.setattr(listing, "read_at", lambda *own: reads.append(own) or spool.read_at(*own))
    listing.skim_into(found := listing.Listing({}, None), SourceFile(path))
    assert found.rows()["length"].sum() == path.stat().st_size and len(found.rows()) == 1000
    assert len(reads) < 20


def test_every_bad_file_is_named_and_stops_nothing_else(shared_cluster, imports, tmp_path):
    run, cut = Simulation("i005"), Simulation("i006")
    by_variable(tmp_path, run, range(8))
    (tmp_path / "cut.grib").write_bytes(cut.steps(range(3))[:-100])
    (tmp_path / "failed-download.grib").write_text("<html>Not found</html>")
    (tmp_path / "empty.grib").touch()
    (tmp_path / "gone.grib").symlink_to("nowhere")
    damaged = bytearray(run.field(3, "10u"))
    section = damaged.index(b"\x05" + (12 * 8 * 8).to_bytes(4, "big"))
    damaged[section + 1 : section + 5] = (1 << 20).to_bytes(4, "big")  # more values than cells
    (tmp_path / "wind.grib").write_bytes(damaged)
    done = imports(tmp_path, check=False)
    bad = [line.split(": ")[1] for line in done.stdout.splitlines() if line.startswith("BAD")]
    names = "cut", "empty", "failed-download", "gone", "wind"
    assert bad == [f"{tmp_path}/{name}.grib" for name in names]
    assert done.returncode == 1 and "5 bad files, and 3 fields not saved" in done.stderr
    lake = shared_cluster.connect()
    assert {key["date"] for key in lake.keys({"expver": run.expver})} == {
        f"1990010{day + 1}" for day in range(8) if day != 3
    }
    with pytest.raises(
        cubelake.Incomplete, match="absent"
    ):  # Its last step could have been saved short.
        stored(lake, cut)
    (tmp_path / "wind.grib").unlink()
    imports(tmp_path, check=False)
    assert stored(lake, run) == fields(run, range(8))


def test_other_bytes_under_a_saved_key_are_found_on_request(shared_cluster, imports, tmp_path):
    run, rerun = Simulation("i007"), Simulation("i007", seed=1)
    imports(by_variable(tmp_path, run, range(4)))
    (tmp_path / "2t-0.grib2").write_bytes(run.steps([0, 1, 3], ["2t"]) + rerun.field(2))
    done = imports(tmp_path, "--compare-bytes", check=False)
    assert done.returncode and "2t-0.grib2: its step of date=19900103" in done.stdout
    assert "msl-0" not in done.stdout
    assert stored(shared_cluster.connect(), run) == fields(run, range(4))


def test_files_that_must_be_read_whole_are_shared_out_and_selected_too(shared_cluster, tmp_path):
    run, lake = Simulation("i008"), shared_cluster.connect("orca")
    for day in range(6):
        (tmp_path / f"{day}.grib.gz").write_bytes(gzip.compress(run.steps([day])))
    values = np.random.default_rng(0).random((4, 3, 4))
    axes = {"lat": [0.0, 1, 2], "lon": [0.0, 1, 2, 3]}
    coords = {"time": xr.date_range("2001-01-01", periods=4), **axes}
    tas = xr.DataArray(values, coords, name="tas", attrs={"units": "K"})
    tas.to_dataset().to_netcdf(tmp_path / "tas.nc")
    options = {"select": {"param": "msl/tas"}, "set": {"expver": run.expver}}
    reports = [lake.import_archive(tmp_path, worker=(one, 2), **options) for one in (1, 2)]
    assert sum(one.fields for one in reports) == 10 and all(one.is_whole for one in reports)
    assert sum(left.fields for one in reports for left in one.left_out.values()) == 6
    run.check_readable(lake, range(6), ["msl"])
    point = {"type": "timeseries", "points": [[1, 2]]}
    [series] = lake.extract({"param": "tas", "date": "all"}, feature=point).series()
    assert series.values.ravel().tolist() == values[:, 1, 2].tolist()
    assert lake.import_archive(tmp_path, **options).already_there == 10


@pytest.mark.parametrize("edition", [1, 2])
@pytest.mark.parametrize("missing", [0.0, 0.3])
def test_padded_forecasts_are_listed_as_a_scan_finds_them(tmp_path, edition, missing):
    keys = [{"dataDate": 20200101 + day, "step": step} for day in (1, 0) for step in (6, 0)]
    options = {"edition": edition, "grid": "reduced_gg", "missing": missing}
    messages = [gribs.message(own, **options) for own in keys]
    path = tmp_path / "padded.grib"
    path.write_bytes(b"".join(one + bytes(-len(one) % 120) for one in messages))
    listing.skim_into(found := listing.Listing({}, None), SourceFile(path))
    ranges = found.ranges(rows := found.rows())
    assert [bytes(spool.whole(one)) for one in ranges] == messages[::-1]
    assert rows["lead"].tolist() == [0, 6 * 3600] * 2


@pytest.mark.parametrize(
    ("options", "cause"),
    [
        (["--worker", "0/2"], "count from 1"),
        (["--worker", "half"], "not I/N"),
        (["--select", "param"], "not NAME=VALUE"),
        (["--select", "site=lynx"], "only fields' keys"),
        (["--expires", "soon"], "soon"),
    ],
)
def test_a_slip_saves_nothing(shared_cluster, imports, tmp_path, options, cause):
    done = imports(by_variable(tmp_path, run := Simulation("i009"), [0]), *options, check=False)
    assert done.returncode and cause in done.stderr
    with pytest.raises(cubelake.Incomplete, match="absent"):
        stored(shared_cluster.connect(), run)


def test_a_source_with_nothing_in_it_is_refused(shared_cluster, imports, run_cli, tmp_path):
    assert "neither a folder" in imports(tmp_path / "typo", check=False).stderr
    assert "has no files" in imports(tmp_path, check=False).stderr
    assert "say with --site" in run_cli("import", shared_cluster, tmp_path, check=False).stderr


def test_a_lake_that_has_none_of_the_sources_keys_takes_it(make_cluster, tmp_path):
    lake, run = make_cluster(nodes=1, copies=1).connect(), Simulation()
    lake.ingest(gribs.message())
    assert lake.import_archive(by_variable(tmp_path, run, [0, 1])).is_whole
    run.check_readable(lake, [0, 1])
