"""Results in other units, thresholds with units, percentages, and models in several calendars."""

import json
import pickle
import urllib.request

import numpy as np
import pytest
import xarray as xr

from cubelake import BadRequest
from cubelake.model.conversion import conversion_to, threshold_in
from cubelake.model.field import Variable
from cubelake.model.meaning import meaning_of
from cubelake.model.measures import measure_of
from tests.calendars.runs import CELL, POINT, drawn, fields

CALENDARS = "proleptic_gregorian", "noleap", "360_day"
DAYS = {name: drawn(name, "2019-01-01", 740, seed=at) for at, name in enumerate(CALENDARS)}
ALL = {"expver": "unit", "model": "all", "date": "20190101/to/20201231"}
ONE = ALL | {"model": "noleap"}
TAS = (DAYS["noleap"] * 40 + 240).values[:730, CELL].astype(float)
PR = (DAYS["noleap"] / 2**17).values[:730, CELL].astype(float)


@pytest.fixture(scope="module")
def lake(shared_cluster):
    lake = shared_cluster.connect()
    for site, (name, run) in zip(lake.sites, DAYS.items(), strict=True):
        keys = {"expver": "unit", "model": name}
        rain = fields(run / 2**17, "pr", "kg m-2 s-1", **keys)
        months = fields(drawn(name, "2019-01-01", 24, "MS"), "ts", **keys)
        lake.ingest(fields(run * 40 + 240, **keys) + rain + months, site)
    return lake


def values(lake, request, **options):
    found = lake.extract(request, feature=POINT, **options).series()
    return [series.values.ravel().tolist() for series in found]


def stored(name, units, step_type="instant", per=""):
    variable = Variable({"param": "1"}, ("date",), "x", name, units, "", step_type)
    return measure_of(variable, meaning_of(variable), per=per), variable


HEAT, HEIGHT = stored("2 metre temperature", "K"), stored("Height", "m")
RATE = stored("Precipitation rate", "kg m**-2 s**-1")


def rain(per):
    return stored("Total precipitation", "m", "accum", per)


@pytest.mark.parametrize(
    ("number", "units", "field", "expected"),
    [
        *((30, own, HEAT, 303.15) for own in ("degC", "°C", "C", "Celsius", "degrees Celsius")),
        *((86, own, HEAT, 303.15) for own in ("degF", "°F", "F", "fahrenheit")),
        (30, "K", HEAT, 30),
        (303.15, "K", stored("Temperature", "degC"), 30),
        (2, "degC", stored("Temperature anomaly", "K"), 2),
        (1, "mm", rain("day"), 0.001),
        (1, "kg m-2", rain(""), 0.001),
        (1, "mm/day", rain("day"), 0.001),
        (8, "mm d-1", rain("3 hours"), 0.001),
        (50, "mm/month", rain("month"), 0.05),
        (8.64, "mm/day", RATE, 0.0001),
        (1, "inch", stored("Snowfall", "m of water equivalent"), 0.0254),
        (980, "mb", stored("Pressure", "Pa"), 98000),
        (980, "hPa", stored("Pressure", "Pa"), 98000),
        (36, "km/h", stored("Wind", "m s**-1"), 10),
        (36, "knots", stored("Wind", "m s**-1"), 18.52),
        (50, "%", stored("Cloud cover", "(0 - 1)"), 0.5),
        (5, "g/kg", stored("Specific humidity", "kg kg**-1"), 0.005),
        (100, "W m-2", stored("Solar radiation", "J m**-2", "accum", "hour"), 360_000),
    ],
)
def test_a_threshold_is_just_the_number_that_one_would_write(number, units, field, expected):
    assert threshold_in(float(number), units, *field) == expected


@pytest.mark.parametrize(
    ("units", "field", "cause"),
    [
        ("mm", HEAT, "in K, which cannot become 'mm'"),
        ("furlong", HEIGHT, "does not know 'furlong'"),
        ("kg m-2", HEIGHT, "cannot become"),
        ("mm", RATE, "give a rate"),
        ("mm/day", rain(""), "daily-total first"),
        ("mm/day", rain("month"), "daily-total first"),
        ("degC m2", stored("Temperature", "K m**2"), "different zeros"),
        ("ppm", stored("Mixing ratio", "mol mol-1 ("), "cannot"),
        *((text, HEIGHT, "cannot") for text in ("", "9**9**9", "m**99", "0 m", "m/", "__x", "(")),
    ],
)
def test_other_units_are_refused(units, field, cause):
    with pytest.raises(BadRequest, match=cause):
        conversion_to(units, *field)


def test_results_are_converted_in_every_form(lake, shared_cluster, run_cli):
    request, units = ONE | {"param": "tas/pr"}, {"tas": "degC", "pr": "mm/day"}
    assert values(lake, request) == [PR.tolist(), TAS.tolist()]
    result = lake.extract(request, feature=POINT, units=units)
    assert [one.units for one in result.series()] == ["mm/day", "degC"]
    found = result.to_xarray()
    assert np.array_equal(found.tas.squeeze(), TAS - 273.15) and found.tas.units == "degC"
    assert np.array_equal(found.pr.squeeze(), PR * 86400) and found.pr.units == "mm/day"
    assert result.to_pandas()["value"].tolist() == [*(PR * 86400), *(TAS - 273.15)]
    request = ONE | {"param": "tas", "feature": POINT}
    said = run_cli("extract", shared_cluster, json.dumps(request), "--units", "tas=degC").stdout
    call = urllib.request.Request(
        f"{shared_cluster.url()}/v1/extract?format=csv",
        json.dumps({"request": request | {"units": {"tas": "degC"}}}).encode(),
        {"Authorization": f"Bearer {shared_cluster.token}"},
    )
    for text in said, urllib.request.urlopen(call).read().decode():
        assert repr(float(TAS[0] - 273.15)) in text and "degC" in text


def test_statistics_are_converted_as_what_they_are(lake):
    request, years = ONE | {"param": "tas"}, TAS.reshape(2, 365)
    both = values(lake, request, reduce="yearly-mean/yearly-std", units={"tas": "degF"})
    assert np.allclose(both, [years.mean(1) * 1.8 - 459.67, years.std(1) * 1.8])
    totals = values(lake, ONE | {"param": "pr"}, reduce="yearly-total", units={"pr": "mm"})
    assert np.allclose(totals, PR.reshape(2, 365).sum(1) * 86400)
    for options, cause in [
        ({"reduce": "yearly-sum", "units": {"tas": "degC"}}, "different zeros"),
        ({"units": {"t2": "degC"}}, "names 't2', but the answer has tas"),
        ({"units": "degC"}, "gives each parameter"),
    ]:
        with pytest.raises(BadRequest, match=cause):
            values(lake, request, **options)


def test_thresholds_have_units(lake):
    def count(param, above, *earlier, **options):
        statistic = dict.fromkeys(above, "count") if isinstance(above, dict) else "count"
        stage = {"time": statistic, "above": above, "period": "all"}
        return values(lake, ONE | {"param": param}, reduce=[*earlier, stage], **options)

    hot, wet = [(TAS > 303.15).sum()], [(PR * 86400 > 1).sum()]
    assert 0 < hot[0] < 730 and 0 < wet[0] < 730
    assert count("tas", "30 degC") == count("tas", 303.15) == count("tas", "86°F") == [hot]
    assert count("tas", "30 degC", units={"tas": "degC"}) == [hot]
    assert count("pr", "1 mm/day") == count("pr", "1 mm/day", "daily-total") == [wet]
    assert count("tas/pr", {"tas": "30 degC", "pr": "1 mm/day"}) == [wet, hot]
    assert count("tas", "30 K") == [[730]]
    for param, above, options, cause in [
        ("tas", 30, {}, 'Write "30 degC"'),
        ("pr", 1, {}, 'Write "1 mm/day"'),
        ("tas/pr", "30 degC", {}, "pr is here in kg m-2 s-1"),
        ("pr", 0.5, {"units": {"pr": "mm/day"}}, 'its own, as in "0.5 mm/day"'),
    ]:
        with pytest.raises(BadRequest, match=cause):
            count(param, above, **options)


def test_a_change_in_percent(lake):
    change = {"time": "percent_change", "baseline": "2019"}
    result = lake.extract(ONE | {"param": "pr"}, feature=POINT, reduce=["yearly-total", change])
    [series], (early, late) = result.series(), PR.reshape(2, 365).sum(1)
    assert np.allclose(series.values.ravel(), [0, 100 * (late / early - 1)]) and series.units == "%"
    [largest] = values(lake, ONE | {"param": "pr"}, reduce=[change, "overall-max"])
    assert np.allclose(largest, 100 * (PR.max() / PR[:365].mean() - 1))


@pytest.mark.parametrize(("period", "rule"), [("monthly", "MS"), ("yearly", "YS")])
def test_models_in_three_calendars_are_pooled_and_share_an_axis(lake, tmp_path, period, rule):
    runs = {name: (run * 40 + 240).sel(time=slice("2020")) for name, run in DAYS.items()}
    means = {n: run[:, CELL].astype(float).resample(time=rule).mean() for n, run in runs.items()}
    starts, request = xr.date_range("2019", "2020-12", freq=rule), ALL | {"param": "tas"}
    result = lake.extract(request, feature=POINT, reduce=f"{period}-mean")
    for found in result.to_xarray(), xr.load_dataset(result.save(tmp_path / "all.nc")):
        assert np.array_equal(found.time, starts)
        for name, own in means.items():
            assert np.allclose(found.tas.sel(model=name).squeeze(), own.values)
    [pooled] = lake.extract(request, feature=POINT, reduce=f"{period}-mean/model-mean").series()
    assert np.array_equal(pooled.times, starts) and pooled.whole.all()
    assert np.allclose(pooled.values.ravel(), np.mean([own.values for own in means.values()], 0))


def test_stored_months_are_pooled_but_days_are_not(lake):
    [found] = values(lake, ALL | {"param": "ts"}, reduce="model-max")
    assert found == drawn("noleap", periods=24).values[:, CELL].tolist()
    for reduce in "daily-mean/model-mean", "monthly-mean/model-mean/yearly-max":
        with pytest.raises(BadRequest, match="needs one calendar"):
            values(lake, ALL | {"param": "tas"}, reduce=reduce)


def test_a_view_a_store_and_an_export_take_units(lake, shared_cluster, run_cli, tmp_path):
    keys, units = ONE | {"param": "tas/pr"}, {"tas": "degC", "pr": "mm/day"}
    given = "--units", "tas=degC", "--units", "pr=mm/day"
    run_cli("export", shared_cluster, tmp_path / "a", *map("=".join, keys.items()), *given)
    view = lake.open_dataset(keys, feature=POINT | {"nearest": "valid"}, units=units)
    assert view["tas"].mean("time").item() == pytest.approx(TAS.mean() - 273.15)
    assert view["pr"].max("time").item() == (PR * 86400).max()
    stores = (opened(keys, feature=POINT, units=units) for opened in (lake.zarr, lake.zarr_url))
    exported = xr.open_zarr(tmp_path / "a")
    exported = exported.stack(place=exported["tas"].dims[1:]).isel(place=[CELL])
    for found in pickle.loads(pickle.dumps(view)), *map(xr.open_zarr, stores), exported:
        assert {name: found[name].units for name in units} == units
        assert found["tas"].values.ravel().tolist() == (TAS - 273.15).tolist()
        assert found["pr"].values.ravel().tolist() == (PR * 86400).tolist()
    for wrong, cause in ({"tas": "mm"}, "cannot become"), ({"wind": "m/s"}, "names 'wind'"):
        with pytest.raises(BadRequest, match=cause):
            lake.zarr_url(keys, units=wrong)


def test_a_mask_takes_a_threshold_with_units(lake):
    def mean(above):
        mask = ONE | {"param": "tas", "date": "20190101", "above": above}
        result = lake.extract(
            ONE | {"param": "tas", "area": "global"}, True, reduce={"area": "mean", "mask": mask}
        )
        return result.series()[0].values.tolist()

    assert mean("26.85 degC") == mean(300) != mean(250)
    with pytest.raises(BadRequest, match="cannot become"):
        mean("1 mm")
