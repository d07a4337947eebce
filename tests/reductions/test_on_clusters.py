"""Reductions on real clusters, against the lines of NumPy that the manual prints."""

import json
from datetime import datetime, timedelta
from functools import cache

import numpy as np
import pandas as pd
import pytest
import xarray as xr

import cubelake
from cubelake.grib.synthetic import climate_field
from tests import gribs
from tests.reductions.definition import check

BOX = {"type": "boundingbox", "points": [[-35, -45], [75, 65]]}
EUROPE = {"type": "boundingbox", "points": [[36, 0], [60, 30]]}  # within the regional grid
EVERY = ["mean", "sum", "min", "max"]
STEPS = 4 * 62  # six-hourly, December and January


@cache
def field(step):
    when = datetime(2019, 12, 1) + timedelta(hours=6 * step)
    keys = {"dataDate": int(f"{when:%Y%m%d}"), "dataTime": when.hour * 100}
    values = np.random.default_rng(step).normal(0, 10, 684) * 10.0 ** (step % 7 - 3)
    values[100 : 130 + step % 3] = np.nan
    packing = "grid_ieee" if step % 50 == 7 else "grid_ccsds" if step % 2 else "grid_simple"
    keys["decimalScaleFactor"] = step % 2
    return gribs.message(keys, grid="global_ll", values=values, packing=packing)


def load(lake, name, layout):
    for number, (site, steps) in enumerate(layout):
        lake.ingest(map(field, steps), site, stream=f"{name}-{number}", set={"case": name})
    return {"case": name, "date": "20191201/to/20200131", "time": "all", "feature": BOX}


LAYOUTS = {
    "together": [("orca", range(STEPS))],
    "cut": [("lynx", range(37)), ("orca", range(37, 130)), ("kestrel", range(130, STEPS))],
    "dealt": [(s, range(n, STEPS, 4)) for n, s in enumerate(["orca", "lynx", "orca", "kestrel"])],
    "twins": [
        ("kestrel", range(50, 91)),
        ("orca", range(141)),
        ("orca", range(30, 60)),
        ("lynx", [*range(3, 130, 5), *range(130, STEPS)]),
    ],
}


@pytest.fixture(scope="module")
def lake(shared_cluster):
    return shared_cluster.connect()


@pytest.fixture(scope="module")
def requests(lake):
    return {name: load(lake, name, layout) for name, layout in LAYOUTS.items()}


@pytest.mark.parametrize(
    ("reduce", "count"),
    [
        ({"area": EVERY}, 4),
        ({"time": EVERY, "period": "day"}, 4),
        ({"time": EVERY, "period": "month"}, 4),
        ({"time": "max", "period": "month"}, 1),
        ({"area": EVERY, "time": EVERY, "period": "month"}, 16),
        ({"area": "mean", "time": ["std", "p90", "p25", "trend", "max"], "period": "month"}, 5),
        ({"time": ["std", "trend"], "period": "all"}, 2),
        ([{"time": "anomaly", "baseline": "20200101/to/20200131"}, "area-max/monthly-mean"], 1),
        (
            {
                "area": "max",
                "time": ["count", "fraction", "spell"],
                "above": "1 K",
                "period": "all",
            },
            3,
        ),
        (
            [
                {"time": ["min", "mean"], "period": "day"},
                {"time": "spell", "below": "0 K", "period": "month"},
            ],
            2,
        ),
        ([{"time": "p90", "period": "month"}, {"area": ["mean", "max"]}, "overall-mean"], 2),
        (["area-mean/daily-mean", {"time": "anomaly", "baseline": "20191201/to/20191210"}], 1),
    ],
)
def test_every_layout_gives_the_documented_bits(lake, requests, reduce, count):
    answers = set()
    for request in requests.values():
        result = check(lake, request, reduce)
        assert not result.partial and len({each.name for each in result.series()}) == count
        answers.add(b"".join(each.values.tobytes() for each in result.series()))
    assert len(answers) == 1


def test_only_partials_cross_sites(lake, requests):
    request = requests["together"]
    reduced = lake.extract(request, reduce="monthly-max")
    assert reduced.site_bytes < lake.extract(request).site_bytes / 3
    assert reduced.series()[0].steps.tolist() == [124, 124]


def test_stations_keep_their_order(lake, requests):
    points = {"type": "timeseries", "points": [[10, 20], [-50, 3], [10, 20]]}
    result = check(lake, requests["twins"] | {"feature": points}, "daily-mean")
    assert result.series()[0].latitude.tolist() == [10, -50, 10]


@pytest.mark.parametrize(
    ("change", "reduce", "whole", "dates"),
    [
        ({"date": "20191202/to/20200131"}, "monthly-sum", [False, True], "20191201/to/20191231"),
        (
            {"date": "20191201/to/20200130", "time": "0/12"},
            "monthly-sum",
            [True, False],
            "20200101/to/20200131",
        ),
        ({"date": "2019-12-31T06:00/to/2019-12-31T18:00"}, "daily-min", [False], "20191231"),
        ({"date": "all"}, "yearly-mean", [False, False], "20190101/to/20201231"),
    ],
)
def test_a_cut_period_is_refused_or_marked(lake, requests, change, reduce, whole, dates):
    request = requests["dealt"] | change
    with pytest.raises(cubelake.Incomplete, match="periods lack steps") as refusal:
        lake.extract(request, reduce=reduce)
    assert [(m.reason, m.key["date"]) for m in refusal.value.missing] == [("incomplete", dates)]
    result = check(lake, request, reduce, partial=True)
    assert result.partial and result.series()[0].whole.tolist() == whole


def test_a_gap_is_found_though_all_was_asked_for(lake):
    request = load(lake, "gap", [("lynx", [n for n in range(12) if n != 6])]) | {"date": "all"}
    [series] = check(lake, request, "area-mean/daily-mean", partial=True).series()
    assert (series.steps.tolist(), series.whole.tolist()) == ([4, 3, 4], [True, False, True])


def test_a_series_keeps_its_cadence_as_it_changes_grid(lake):
    def marks(name, hours_by_grid, **request):
        for grid, hours in hours_by_grid.items():
            days = [{"dataDate": 20200101 + n // 24, "dataTime": n % 24 * 100} for n in hours]
            fields = [gribs.message(keys, grid=f"healpix_{grid}") for keys in days]
            lake.ingest(fields, stream=f"{name}-{grid}", set={"case": name})
        request |= {"case": name, "date": "all", "time": "all", "feature": BOX}
        found = lake.extract(request, partial=True).series()
        return {series.key["gridspec"]: series.whole.tolist() for series in found}

    ends = {"nested": [0, 30 * 24], "ring": range(24, 30 * 24, 24)}
    assert marks("ends", ends, reduce="monthly-mean") == {"h8-nested": [0], "h8-ring": [0]}
    once = {"nested": [0, 24], "ring": [48]}
    assert marks("once", once, reduce="daily-max") == {"h8-nested": [1, 1], "h8-ring": [1]}
    both = {"nested": [0, 24], "ring": [0, 12, 24]}
    found = marks("both", both, reduce="daily-max", gridspec="all")
    assert found == {"h8-nested": [1, 1], "h8-ring": [1, 0]}


def test_accumulations_count_where_they_fell(lake):
    def load_ranges(name, ranges):
        keys = [{"stepType": "accum", "stepRange": span} for span in ranges]
        lake.ingest([gribs.message(own, values=np.ones(496)) for own in keys], set={"case": name})
        return {"case": name, "step": "all", "feature": EUROPE, "reduce": "area-max/daily-sum"}

    spans = ["0-12", "12-24", "24-36", "36-48", "48-60"]
    [series] = lake.extract(load_ranges("tiled", spans), partial=True).series()
    assert series.values[:, 0].tolist() == [2, 2, 1] and series.whole.tolist() == [1, 1, 0]
    with pytest.raises(cubelake.BadRequest, match="overlap in time"):
        lake.extract(load_ranges("sliding", ["0-12", "6-18"]))


def test_means_over_successive_runs_count_where_they_start(lake):
    def january_means(name, starts, hours):
        keys = {"productDefinitionTemplateNumber": 8, "typeOfStatisticalProcessing": 0}
        keys |= {"typeOfTimeIncrement": 1, "lengthOfTimeRange": hours}
        lake.ingest(
            [
                gribs.message(keys | {"dataDate": day}, values=np.full(496, day % 100), mars=False)
                for day in starts
            ],
            set={"case": name},
        )
        request = {
            "case": name,
            "date": "all",
            "feature": EUROPE,
            "reduce": "area-max/monthly-mean",
        }
        [series] = lake.extract(request).series()
        assert series.times.astype("M8[D]").astype(str).tolist() == ["2020-01-01"]
        return series.values[:, 0].tolist()

    assert january_means("days", range(20200101, 20200132), 24) == [16]
    assert january_means("months", [20200101], 31 * 24) == [1]


@pytest.mark.parametrize(("day", "first"), [(1, "2019-11"), (15, "2019-12")])
def test_a_seasonal_mean_covers_its_forecast_month(lake, day, first):
    months = np.datetime64(first) + np.arange(4)
    keys = {"localDefinitionNumber": 16, "stream": "msmm", "type": "fcmean"}
    keys["dataDate"] = 20191100 + day
    fields = [
        gribs.message(keys | {"verifyingMonth": int(str(month).replace("-", ""))}, edition=1)
        for month in months[:3]
    ]
    lake.ingest(fields, set={"case": f"season{day}"})
    request = {"case": f"season{day}", "fcmonth": "1/to/3", "feature": BOX}
    dataset = lake.extract(request).to_xarray()
    assert (dataset["time_bounds"].values == np.c_[months[:3], months[1:]]).all()
    assert (dataset["time"].values == months[1:]).all()
    monthly = lake.extract(request | {"reduce": "monthly-max"}).series()
    assert [(each.times[0], each.whole[0]) for each in monthly] == [(m, True) for m in months[:3]]
    yearly = lake.extract(request | {"reduce": "yearly-max"}, partial=True).series()
    assert [each.times[0] for each in yearly] == list(months[:3].astype("M8[Y]"))


def test_monthly_means_make_years(lake):
    keys = {"stream": "clmn", "expver": "mnth"}
    months = [datetime(2001 + n // 12, n % 12 + 1, 1) for n in range(18)]
    fields = [climate_field("icon", "avg_2t", when, nside=4, keys=keys) for when in months]
    lake.ingest(fields[:7], "orca")
    lake.ingest(fields[7:], "lynx")
    request = keys | {"year": "all", "month": "all", "feature": BOX}
    [series] = check(lake, request, "area-mean/yearly-mean", partial=True).series()
    assert (series.steps.tolist(), series.whole.tolist()) == ([12, 6], [True, False])
    assert next(series.keys())["year"] == "2001" and series.sites == ["lynx", "orca"]


def test_periods_that_span_batches_and_twins(lake):
    days = [datetime(2001, 1, 1) + timedelta(n) for n in range(120)]
    keys = {"expver": "wide"}
    lake.ingest([climate_field("icon", "avg_tprate", day, keys=keys) for day in days], "orca")
    lake.ingest([climate_field("icon", "avg_tprate", day, keys=keys) for day in days[40:45]])
    north = {"type": "boundingbox", "points": [[-60, 0], [90, 360]]}
    request = keys | {"date": "all", "feature": north}
    [plain] = lake.extract(request).series()
    [wettest] = lake.extract(request, reduce="monthly-max").series()
    assert np.array_equal(wettest.values, np.maximum.reduceat(plain.values, [0, 31, 59, 90]))
    check(lake, request, "area-mean/monthly-sum")


def test_forecasts_count_by_valid_time(lake):
    keys = [{"dataDate": d, "step": s} for d in (20200101, 20200102) for s in range(0, 49, 12)]
    lake.ingest(map(gribs.message, keys), set={"case": "runs"})
    request = {"case": "runs", "date": "all", "step": "all", "feature": BOX}
    with pytest.raises(cubelake.BadRequest, match="overlap in time"):
        lake.extract(request, reduce="daily-max")
    one_run = check(lake, request | {"date": 20200101}, "daily-max", partial=True)
    assert one_run.series()[0].whole.tolist() == [True, True, False]
    assert not check(lake, request | {"step": "0/12"}, "daily-max").partial


def test_monthly_means_by_hour_of_day_are_reduced_one_time_at_a_time(lake):
    run = {"class": "ea", "stream": "mnth", "type": "an", "expver": "0045"}
    keys = [{"dataDate": d, "dataTime": t} for d in (20200101, 20200201) for t in (0, 1200)]
    lake.ingest([gribs.message(run | own, values=np.full(496, own["dataTime"])) for own in keys])
    request = run | {"date": "all", "feature": BOX}
    with pytest.raises(cubelake.BadRequest, match="whole month, so choose one run, `time`"):
        lake.extract(request | {"time": "all"}, reduce="overall-mean")
    [noon] = lake.extract(request | {"time": "1200"}, reduce="overall-mean").series()
    assert np.allclose(noon.values, 1200)


def test_a_lost_node_and_a_lost_site(make_cluster):
    cluster = make_cluster(sites=("kestrel", "orca", "lynx"), nodes=2, copies=2)
    lake = cluster.connect()
    request = load(lake, "lost", LAYOUTS["twins"])
    cluster.kill("orca-node-1")
    assert not check(lake, request, "area-mean/monthly-mean").partial
    cluster.kill("lynx-gateway-1")
    result = check(lake, request, "area-mean/monthly-mean", partial=True)
    assert result.series()[0].whole.tolist() == [True, False]
    assert {each.reason for each in result.missing} == {"unreachable", "incomplete"}


def test_labels_in_every_format(shared_cluster, requests, run_cli, tmp_path):
    request = json.dumps(requests["cut"] | {"date": "20191215/to/20200131"})
    arguments = ["extract", shared_cluster, request, "--reduce", "area-mean/area-sum/monthly-max"]
    assert "periods lack steps" in run_cli(*arguments, check=False).stderr
    assert "node seconds" in run_cli(*arguments, "--cost").stdout
    assert "4 results in " in run_cli(*arguments, "--partial").stderr
    run_cli(*arguments, "--partial", "-o", tmp_path / "a.nc", "--plot", tmp_path / "a.png")
    saved = xr.load_dataset(tmp_path / "a.nc")
    total = saved["t_area_sum"]
    assert total.dims == ("time",) and saved.attrs["partial"] == "true"
    assert (total.units, total.cell_methods) == ("K m2", "area: sum time: maximum")
    assert saved["t_area_sum_whole"].values.tolist() == [False, True]
    assert np.array_equal(saved["time_bounds"][1], np.array(["2020-01", "2020-02"], "M8[s]"))
    result = shared_cluster.connect().extract(request, True, reduce="area-mean/monthly-max")
    for table in (
        pd.read_csv(result.save(tmp_path / "a.csv")),
        pd.read_parquet(result.save(tmp_path / "a.parquet")),
    ):
        assert table["whole"][:2].tolist() == [False, True] and table["steps"][0] == 68
        assert table["cell_methods"][0] == "area: mean time: maximum"
    assert json.loads(result.save(tmp_path / "a.json").read_text())["series"][0]["whole"] == [0, 1]


def test_a_repeated_reduction_sees_what_changed_since(lake):
    request = load(lake, "growing", [("orca", range(8))]) | {"date": "all"}
    for site, steps in [("orca", range(8, 12)), ("lynx", range(12, 20)), ("lynx", range(4))]:
        [before] = check(lake, request, "area-mean/daily-max").series()
        before.steps[:], before.key["case"] = 0, "changed by its reader"
        check(lake, request | {"feature": EUROPE}, "area-mean/daily-max")
        lake.ingest(map(field, steps), site, stream=f"growing-{steps[0]}-", set={"case": "growing"})
    [series] = check(lake, request, "area-mean/daily-max").series()
    assert series.steps.tolist() == [4] * 5 and series.key["case"] == "growing"


def test_new_stages_on_known_keys_see_what_changed_since(lake):
    request = load(lake, "known", [("orca", range(8))]) | {"date": "all"}
    for _ in range(4):  # at each gateway
        assert not lake.extract(request, reduce="daily-min").partial
    lake.ingest(map(field, range(8, 11)), "lynx", stream="known-later", set={"case": "known"})
    with pytest.raises(cubelake.Incomplete):
        lake.extract(request, reduce="area-max/daily-mean")
    [series] = lake.extract(request, partial=True, reduce="area-min/daily-max").series()
    assert series.whole.tolist() == [True, True, False] and series.steps.tolist() == [4, 4, 3]
