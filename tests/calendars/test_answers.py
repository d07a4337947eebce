"""Runs in every calendar, read in every way. xarray and cftime give what is expected."""

import io
import json
from pathlib import Path

import numpy as np
import pandas as pd
import pytest
import xarray as xr

from cubelake.errors import BadRequest, Incomplete
from cubelake.grib import FieldWriter
from tests import gribs
from tests.calendars.runs import CALENDARS, CELL, GRID, POINT, drawn, fields, texts
from tests.frontends.conftest import Http
from tests.lake import Simulation

RUNS = {calendar: drawn(calendar, seed=seed) for seed, calendar in enumerate(CALENDARS)}
each_calendar = pytest.mark.parametrize("calendar", CALENDARS)


@pytest.fixture(scope="module")
def lake(shared_cluster):
    """Each run changes its site within February, and one site's half is sealed."""
    lake = shared_cluster.connect()
    for site, days in ("kestrel", slice(80)), ("orca", slice(80, None)):
        runs = (fields(run[days], "pr", "kg m-2 s-1", model=name) for name, run in RUNS.items())
        lake.ingest(b"".join(runs), site)
    lake.seal("orca")
    return lake


def ask(calendar, **more):
    times = {} if more.keys() & {"year", "valid"} else {"date": "20200101/to/20201231"}
    return {"model": calendar, "param": "pr", "feature": POINT} | times | more


def in_2020(calendar):
    return RUNS[calendar].sel(time="2020", cell=CELL).astype(np.float64)


@each_calendar
def test_a_series_has_xarrays_times_and_values(lake, calendar):
    run = in_2020(calendar)
    for times in {}, {"year": 2020}, {"valid": "2020-01-01/to/2020-12-31"}:
        [series] = lake.extract(ask(calendar, **times)).series()
        assert (series.calendar, series.name, series.units) == (calendar, "pr", "kg m-2 s-1")
        assert np.array_equal(series.values[:, 0], run)
        assert texts(series.times) == texts(run.time.values)
        if calendar in ("proleptic_gregorian", "standard"):
            assert series.times.dtype == "datetime64[s]"
        else:
            assert series.times.tolist() == run.time.values.tolist()


@each_calendar
def test_statistics_take_the_calendars_own_periods(lake, calendar):
    run = in_2020(calendar).drop_vars("end")
    months = run.resample(time="MS")
    anomaly = {"time": "anomaly", "baseline": "20200201/to/20200331"}
    for reduce, expected in [
        ("monthly-mean", months.mean()),
        ("monthly-total", months.sum() * 86400),
        ("monthly-min/yearly-max", months.min().resample(time="YS").max()),
        ("yearly-mean", run.resample(time="YS").mean()),
        (anomaly, run - run.sel(time=slice("2020-02", "2020-03")).mean()),
    ]:
        [series] = lake.extract(ask(calendar), reduce=reduce).series()
        assert texts(series.times) == texts(expected.time.values)
        np.testing.assert_allclose(series.values[:, 0], expected, rtol=1e-12, atol=1e-14)
    with pytest.raises(Incomplete, match="date=20200201/to/202002"):
        lake.extract(ask(calendar, date="20200101/to/20200227"), reduce="monthly-mean")


def test_local_days_are_found_in_each_calendar_of_an_answer(lake):
    runs = {name: drawn(name, "2020-02-25", 40, "6h") for name in CALENDARS[:4]}
    lake.ingest(b"".join(fields(run, method="point", model=n) for n, run in runs.items()), "lynx")
    request = ask("/".join(runs), param="tas", date="20200227/to/20200302", time="all")
    result = lake.extract(request, reduce={"time": "max", "period": "day", "utc_offset": 6})
    assert len(result.series()) == len(runs)
    for series in result.series():
        local = runs[series.calendar][:, CELL].shift(time=1).resample(time="D").max()
        expected = local.sel(time=slice("2020-02-27", "2020-03-02"))
        assert texts(series.times) == texts(expected.time.values)
        assert np.array_equal(series.values[:, 0], expected)


@each_calendar
def test_monthly_means_weigh_as_long_as_their_months_are(lake, calendar):
    run = drawn(calendar, "0001-01-01", 48, "MS")
    lake.ingest(fields(run, model=calendar, stream="amon"), "lynx")
    request = ask(calendar, param="tas", stream="amon", date="all")
    assert texts(lake.extract(request).to_xarray().time_bounds[:, 1].values) == texts(
        run.end.values
    )
    [series] = lake.extract(request, reduce="yearly-mean").series()
    days = run.time.dt.days_in_month.values.reshape(4, 12)
    expected = np.average(run.values[:, CELL].reshape(4, 12).astype(float), 1, days)
    np.testing.assert_allclose(series.values[:, 0], expected, rtol=1e-12)


@each_calendar
def test_datasets_and_their_files_state_the_calendar(lake, calendar, tmp_path):
    result, run = lake.extract(ask(calendar)), in_2020(calendar)
    view = lake.open_dataset(ask(calendar))
    saved = [xr.load_dataset(result.save(tmp_path / name)) for name in ("a.nc", "a.zarr")]
    for dataset in result.to_xarray(), view, *saved:
        assert texts(dataset.time.values) == texts(run.time.values)
        assert texts(dataset.time_bounds[:, 1].values) == texts(run.end.values)
        assert dataset.time.encoding.get("calendar", "proleptic_gregorian") == calendar
        february = dataset.pr.sel(time="2020-02")
        assert february.mean("time").item() == pytest.approx(run.sel(time="2020-02").mean().item())
        assert np.array_equal(february.values.ravel(), run.sel(time="2020-02"))


def test_variables_with_other_periods_share_a_file(lake, tmp_path):
    days, months = drawn("360_day", "2020-01-01", 60), drawn("360_day", "2020-01-01", 2, "MS")
    lake.ingest(fields(days, "a", model="two") + fields(months, "b", model="two"), "lynx")
    result = lake.extract(ask("two", param="a/b", date="all"))
    for dataset in result.to_xarray(), xr.load_dataset(result.save(tmp_path / "a.nc")):
        assert texts(dataset.a_bounds[:, 1].values) == texts(days.end.values)
        assert texts(dataset.b_bounds[::30, 1].values) == texts(months.end.values)


def test_tables_and_json_hold_all_calendars_at_once(lake, tmp_path):
    result = lake.extract(ask("/".join(CALENDARS)))
    csv = pd.read_csv(result.save(tmp_path / "a.csv"), keep_default_na=False)
    parquet = pd.read_parquet(result.save(tmp_path / "a.parquet"))
    document = json.loads(result.save(tmp_path / "a.json").read_text())
    for series in document["series"]:
        run = in_2020(calendar := series["key"]["model"])
        stated = calendar.removeprefix("proleptic_gregorian")
        assert series["key"].get("calendar", "") == stated
        assert texts(series["times"]) == texts(run.time.values)
        for table in result.to_pandas(), csv, parquet:
            own = table[table.model == calendar]
            assert (texts(own.time), set(own.calendar)) == (texts(run.time.values), {stated})
            assert texts(own.period_end) == texts(run.end.values)
    assert "year (360_day, all_leap" in result.plot(tmp_path / "a.svg").read_text()


def test_what_has_one_time_axis_refuses_two_calendars(lake, tmp_path):
    both = ask("noleap/360_day")
    with pytest.raises(BadRequest, match="the calendars 360_day and noleap"):
        lake.extract(both).save(tmp_path / "a.nc")
    with pytest.raises(BadRequest, match="the calendars 360_day and noleap"):
        lake.open_dataset(both)
    with pytest.raises(BadRequest, match=r"one calendar, but .*model=360_day is in 360_day"):
        lake.extract(both, reduce=["daily-mean", {"model": "mean"}])
    assert lake.extract(ask("standard/proleptic_gregorian")).to_xarray().sizes["time"] == 366


def test_http_gives_a_calendars_dates_or_refuses(lake, shared_cluster):
    http, body = Http(shared_cluster), {"request": ask("360_day", date="20200230")}
    table = pd.read_csv(io.BytesIO(http.post("/v1/extract?format=csv", json=body).content))
    assert (*table.time, *table.calendar) == ("2020-02-30 00:00:00", "360_day")
    refused = http.post("/v1/extract?format=covjson", json=body)
    assert refused.status_code == 400
    assert "the calendar 360_day" in refused.text
    extents = {
        one["id"]: one["extent"] for one in http.get("/edr/collections").json()["collections"]
    }
    assert "temporal" not in extents["360-day_360_day"]
    assert extents["standard_standard"]["temporal"]["interval"][0][0] == "2019-12-01T00:00:00Z"


def test_the_shell_and_the_listing_show_a_calendars_dates(lake, shared_cluster, run_cli):
    [listed] = lake.simulations(name="360-day").simulations
    assert listed.calendar == "360_day"
    assert listed.dates == ("2019-12-01T00:00:00", "2021-02-10T00:00:00")
    shown = run_cli("ls", shared_cluster, "360-day").stdout
    assert "calendar=360_day" in shown
    assert "2020-02-21 to 2021-02-10" in shown
    request = json.dumps(ask("360_day", date="20200230"))
    assert "2020-02-30 00:00:00" in run_cli("extract", shared_cluster, request).stdout


def test_a_reader_of_frames_gets_a_calendars_times_only_if_it_asks(lake, monkeypatch):
    monkeypatch.setattr("cubelake.client.net.exchange.CALENDARS_HEADER", "Unknown")
    lake.ingest(Simulation().steps([0]), "lynx")
    Simulation().check_readable(lake, [0])
    for reduce in None, "monthly-mean":
        with pytest.raises(BadRequest, match="calendar noleap, and this client is too old"):
            lake.extract(ask("noleap"), reduce=reduce)
    with pytest.raises(BadRequest, match="too old"):
        lake.keys({"model": "julian", "site": "orca"})


def test_no_cftime_object_is_made_for_a_file(lake, monkeypatch, tmp_path):
    monkeypatch.delattr("cftime.num2date")
    result = lake.extract(ask("noleap"))
    for name in "a.nc", "a.zarr", "a.csv", "a.json", "a.parquet":
        assert result.save(tmp_path / name).exists()


def test_a_forecast_in_plain_grib_counts_its_steps_in_the_calendar_that_is_set(lake, tmp_path):
    run = {"paramId": 167, "dataDate": 20200228, "dataTime": 0}
    steps = [gribs.message(run | {"step": step}, grid="global_ll") for step in (0, 24)]
    lake.ingest(b"".join(steps), "lynx", set={"model": "grib", "calendar": "365_day"})
    result = lake.extract(ask("grib", param=167, date="20200228", step="all"))
    for dataset in result.to_xarray(), xr.load_dataset(result.save(tmp_path / "a.nc")):
        assert texts(dataset.time.values) == ["2020-02-28T00:00:00", "2020-03-01T00:00:00"]
        assert texts(dataset.reference_time.values) == ["2020-02-28T00:00:00"]


def test_the_manuals_example_saves_its_field(lake):
    manual = (Path(__file__).parents[2] / "docs" / "calendars.md").read_text()
    values = np.random.default_rng(0).normal(size=12 * 64**2)
    exec(manual.partition("```python")[2].partition("```")[0], {"lake": lake, "values": values})
    [series] = lake.extract({"model": "ukesm1", "date": "20300230"}, feature=POINT).series()
    assert series.values.item() == values[series.index.item()]
    assert abs(series.latitude.item() - 48) < 1


def test_a_constant_needs_no_date(lake):
    writer = FieldWriter("orog", GRID, {"model": "flat"}, calendar="noleap", units="m")
    lake.ingest(writer.field(range(6), None) + fields(RUNS["noleap"][:3], model="flat"), "lynx")
    assert lake.extract({"model": "flat", "param": "orog"}, feature=POINT).to_xarray().orog == CELL
    assert len(lake.extract(ask("flat", param="all", date="all"))) == 4
