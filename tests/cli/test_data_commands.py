"""ingest, ls, extract, download, subscribe and extend, run as a user would."""

import csv
import json
from datetime import datetime

import pytest
import xarray

from cubelake.grib import decode
from cubelake.grib.synthetic import climate_field

STREAM = "cli-run"
KEYS = "expver=cli1,param=2t"
POINT = {"type": "timeseries", "points": [[48.86, 2.35]]}


def field(day, param="2t", expver="cli1"):
    return climate_field("icon", param, datetime(1990, 1, day), nside=4, keys={"expver": expver})


def write(path, *fields):
    path.write_bytes(b"".join(fields))
    return path


def request(dates="19900101/to/19900103"):
    return json.dumps({"expver": "cli1", "param": "2t", "date": dates, "feature": POINT})


@pytest.fixture(scope="module")
def lake(shared_cluster):
    shared_cluster.connect().ingest([field(day) for day in (1, 2, 3)], site="orca", stream=STREAM)
    return shared_cluster


@pytest.fixture(scope="module")
def expected(lake):
    cell = lake.connect().extract(request()).series()[0].index[0]
    return [decode(field(day))[cell] for day in (1, 2, 3)]


def test_ingest_states_the_expiry_replays_and_backfills(lake, run_cli, tmp_path):
    def ingest(*fields):
        path = write(tmp_path / "[red]a.grib", *fields)
        return run_cli("ingest", lake, path, "--site", "lynx", "--expires", "3d").stdout

    later = field(6, expver="cli2"), field(5, expver="cli2")
    first = ingest(*later)
    assert "2 steps saved" in first and "(in 3 days)" in first
    assert "2 steps already there" in ingest(*later)
    assert "_cli2: 1 step saved" in ingest(field(4, expver="cli2"))


def test_ls_keeps_only_the_matching_simulation_of_a_stream(lake, run_cli):
    lake.connect().ingest([field(1, expver=own) for own in ("cli8", "cli9")], stream="cli-both")
    [found] = json.loads(run_cli("ls", lake, "expver=cli9", "--json").stdout)["simulations"]
    assert found["keys"]["expver"] == "cli9"


def test_a_schedule_and_a_join(lake, run_cli, tmp_path):
    for expver, days in (("cli5", (1, 8)), ("cli6", (15,))):
        path = write(tmp_path / "a.grib", *(field(day, expver=expver) for day in days))
        run_cli("ingest", lake, path, "--site", "orca", "--schedule", "7d")
    asked = "expver=cli5/cli6,date=19900101/to/19900120"
    run_cli("download", lake, asked, "--join", "expver", "-o", tmp_path / "all.grib")
    wanted = field(1, expver="cli5"), field(8, expver="cli5"), field(15, expver="cli6")
    assert (tmp_path / "all.grib").read_bytes() == b"".join(wanted)
    refused = run_cli("ingest", lake, path, "--site", "orca", "--schedule", "weekly", check=False)
    assert "schedule" in refused.stderr and refused.returncode


def test_ls_shows_streams_and_keys(lake, run_cli):
    table = run_cli("ls", lake, "expver=cli1").stdout
    assert all(text in table for text in ("orca", STREAM, "param=2t", "3 fields", "in 28 days"))
    name = json.loads(run_cli("ls", lake, "expver=cli1", "--json").stdout)["simulations"][0]["name"]
    assert name in table and "2 metre temperature (K)" in run_cli("ls", lake, name).stdout
    assert name in run_cli("ls", lake, "temperature").stdout
    assert "no simulation named" in run_cli("ls", lake, "salinity", check=False).stderr
    sites = json.loads(run_cli("ls", lake, "expver=cli1", "--json").stdout)["sites"]
    assert [(site["site"], s["name"]) for site in sites for s in site["streams"]] == [
        ("orca", STREAM)
    ]
    keys = run_cli("ls", lake, KEYS, "--keys", "--json").stdout.splitlines()
    assert [json.loads(key)["date"] for key in keys] == ["19900101", "19900102", "19900103"]


def test_a_listed_key_downloads_its_field_by_url(lake, run_cli, tmp_path):
    key = run_cli("ls", lake, KEYS, "--keys").stdout.splitlines()[1]
    run_cli("download", lake.url("lynx"), key, "-o", tmp_path / "one.grib", "--token", lake.token)
    assert (tmp_path / "one.grib").read_bytes() == field(2)


def test_extract_from_a_file_to_netcdf_and_a_plot(lake, run_cli, tmp_path, expected):
    (tmp_path / "request.json").write_text(request())
    run_cli("extract", lake, "request.json", "-o", "a.nc", "--plot", "a.png", cwd=tmp_path)
    with xarray.open_dataset(tmp_path / "a.nc") as saved:
        assert saved["2t"].values.ravel().tolist() == expected
    assert (tmp_path / "a.png").read_bytes().startswith(b"\x89PNG")


def test_extract_from_a_pipe_to_a_pipe(lake, run_cli, tmp_path, expected):
    stations = tmp_path / "stations.csv"
    stations.write_text("name,latitude,longitude\nParis,48.86,2.35\n")
    done = run_cli("extract", lake, "-", "--feature", stations, input=f"{KEYS},date=all")
    assert [float(row["value"]) for row in csv.DictReader(done.stdout.splitlines())] == expected


def test_a_gap_refuses_the_request_unless_partial(lake, run_cli, tmp_path):
    arguments = ["extract", lake, request("19900101/to/19900104"), "-o", tmp_path / "a.csv"]
    refused = run_cli(*arguments, check=False)
    assert refused.returncode == 1 and "19900104" in refused.stderr
    assert not (tmp_path / "a.csv").exists()
    marked = run_cli(*arguments, "--partial").stderr
    assert "PARTIAL" in marked and "absent" in marked and "19900104" in marked


def test_subscribe_resumes_from_a_sequence_or_a_cursor(lake, run_cli):
    def sequences(*options):
        lines = run_cli("subscribe", lake, STREAM, *options).stdout.splitlines()
        return [json.loads(line)["sequence"] for line in lines]

    assert sequences("--after", 1, "--count", 2) == [2, 3]
    assert sequences("--cursor", "mine", "--count", 2) == [1, 2]
    assert sequences("--cursor", "mine", "--count", 1, "--site", "orca") == [3]


def test_extend_states_the_new_expiry(lake, run_cli):
    done = run_cli("extend", lake, STREAM, "--expires", "90d", "--first", 2)
    assert "2 steps" in done.stdout and "(in 90 days)" in done.stdout


def test_bad_input_gets_one_line_that_names_the_cause(lake, run_cli, tmp_path):
    cut = write(tmp_path / "[red]cut.grib", field(9)[:-20])
    for arguments, cause in [
        (["ingest", lake, cut, "--site", "orca"], "[red]cut.grib"),
        (["ingest", lake, cut, "--site", "narwhal"], "narwhal"),
        (["extract", lake, request("19900230")], "19900230"),
        (["extract", lake, "missing.json"], "neither a file nor a request"),
        (["extract", lake, request(), "-o", "a.xls"], "must end in .nc"),
        (["extend", lake, "[/nothing]", "--expires", "1d"], "[/nothing]"),
        (["ls", lake.url(), "--token", "wrong"], "token"),
    ]:
        done = run_cli(*arguments, check=False)
        last = done.stderr.splitlines()[-1]
        assert done.returncode != 0 and last.startswith("Error: ") and cause in last, done.stderr
