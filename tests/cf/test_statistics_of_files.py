"""Statistics of files that differ in how they state their units, heights and times."""

import numpy as np
import pytest
from pytest import approx

import cubelake
from cubelake.model.units import are_same, rate_of
from tests.as_a_user import POINT
from tests.datasets import dataset, months, saved
from tests.reductions.series import stored, values


@pytest.fixture(scope="module")
def lake(shared_cluster):
    return shared_cluster.connect("orca")


def monthly(name, series, stamp=lambda bounds: bounds.mean(1), height=None, units="K"):
    bounds = months(2000, len(series))
    data = dataset(name, series, stamp(bounds), bounds, units=units, cell_methods="time: mean")
    about = {"units": "m", "standard_name": "height", "positive": "up"}
    return data.assign_coords(height=((), height, about)) if height else data


def on_the_last_day(bounds):
    return bounds[:, 1] - 1


def ensemble(lake, name, over, ways):
    """Member n holds 2n more than the number of each month."""
    for at, way in enumerate(ways):
        keys = {"model": f"{name}{at}"} if over == "model" else {"model": name, over: at + 1}
        lake.ingest(saved(monthly(name, np.arange(12.0) + 2 * at, **way)), set=keys)
    return {"param": name, over: "all", "date": "all", "feature": POINT}


@pytest.mark.parametrize(
    ("over", "heights"), [("realization", [None, 2, 2]), ("model", [2, 1.5, None])]
)
def test_a_scalar_height_splits_no_ensemble(lake, over, heights):
    request = ensemble(lake, f"tas{over}", over, [{"height": own} for own in heights])
    assert values(lake, request, {over: "mean"}) == list(range(2, 14))
    assert values(lake, request, f"yearly-max/{over}-mean") == [13]


def test_heights_that_are_far_apart_are_not_pooled(lake):
    request = ensemble(lake, "wind", "model", [{"height": 10}, {"height": 100}])
    with pytest.raises(cubelake.Incomplete):
        lake.extract(request, reduce="model-mean")


def test_models_with_other_stamps_have_a_mean(lake):
    ways = {}, {"stamp": lambda bounds: bounds[:, 0] + 14}, {"stamp": on_the_last_day}
    [series] = lake.extract(ensemble(lake, "psl", "model", ways), reduce="model-mean").series()
    assert series.values[:, 0].tolist() == list(range(2, 14))
    assert [(own.month, own.day) for own in series.times] == [(at, 1) for at in range(1, 13)]


def test_means_with_uneven_stamps_are_one_series(lake):
    request = stored(lake, saved(monthly("tos", np.arange(24.0), on_the_last_day)))
    result = lake.extract(request)
    [series] = result.series()
    days = np.ptp(months(2000, 24), axis=1).tolist()
    assert (
        [own.day for own in series.times] == result.to_xarray().time.dt.day.values.tolist() == days
    )
    assert series.values[:, 0].tolist() == result.to_pandas().value.tolist() == list(range(24))
    assert list(series.keys()) == sorted(lake.keys({"param": "tos"}), key=lambda key: key["date"])
    anomaly = {"time": "anomaly", "baseline": "2000/to/2001", "period": "calendar_month"}
    assert values(lake, request, anomaly) == [-6] * 12 + [6] * 12


def test_rain_with_a_timespan_has_a_daily_total(lake):
    hours, about = np.arange(48.0), {"units": "m", "GRIB_stepType": "accum"}
    data = dataset("tp", hours % 2, (hours + 1) / 24, None, "proleptic_gregorian", **about)
    request = stored(lake, saved(data.rename(time="valid_time")), timespan="1h", timeoffset="end")
    assert values(lake, request, "daily-total") == [12, 12]


def test_both_ways_that_a_running_totals_refusal_names_give_its_total(lake):
    hours, about = np.arange(48.0), {"units": "m", "GRIB_stepType": "accum"}
    keys, ends = {"timespan": "1h", "timeoffset": "end"}, (hours + 1) / 24
    data = dataset("tp", hours + 1, ends, **about)
    with pytest.raises(cubelake.BadRequest, match="running total"):
        saved_as(lake, "running", data, **keys)
    assert not lake.simulations("model=running").simulations
    data.tp.values = np.diff(data.tp, axis=0, prepend=0)
    assert values(lake, saved_as(lake, "running", data, **keys), "daily-total") == [24, 24]
    bounded = dataset("tp", hours, ends, np.c_[hours / 24, ends], **about)
    assert values(lake, saved_as(lake, "rising", bounded, **keys), "daily-total") == [276, 852]


@pytest.mark.parametrize(
    "about",
    [
        {"standard_name": "wind_from_direction", "units": "degree", "long_name": "10 m wind dir"},
        {"units": "degrees_true", "long_name": "Wind direction"},
    ],
)
def test_directions_are_averaged_as_vectors(lake, about):
    data = dataset("wdir", np.array([350.0, 20.0] * 2), np.arange(4.0), **about)
    assert values(lake, stored(lake, saved(data)), "overall-mean") == approx([5])


@pytest.mark.parametrize(
    ("units", "factor", "of_total"), [("kg.m-2.s-1", 86400, "kg m-2"), ("mm/day", 1, "mm")]
)
def test_a_total_follows_the_units_of_its_rate(lake, units, factor, of_total):
    request = stored(lake, saved(monthly("pr", np.full(12, 2.0), units=units)))
    [series] = lake.extract(request, reduce="yearly-total").series()
    assert (series.values.item(), series.units) == (730 * factor, of_total)


@pytest.mark.parametrize(
    "units",
    [
        "kg m**-2 s**-1",
        "kg/m2/s",
        "kg/(m2 s)",
        "kg m^-2 s^-1",
        "W/m2",
        "mm h-1",
        "K/d",
        "1e-3 kg m-2 s-1",
        "m3 s-1",
        "m s-1 day-1",
        "% s-1",
    ],
)
def test_udunits_agrees_with_the_units_of_a_total(units):
    unit, rate = pytest.importorskip("cf_units").Unit, rate_of(units)
    product = unit(units) * unit(f"{rate.seconds} s")
    assert product.convert(1.0, unit(rate.total)) == approx(1)


@pytest.mark.parametrize(
    "units", ["K", "m s-2", "N m**-2 s", "mm/3h", "K/W", "9**9**9**9 h-1", "((h-1"]
)
def test_other_units_are_no_rate(units):
    assert rate_of(units) is None


@pytest.mark.parametrize(
    ("units", "total"),
    [
        ("m**2/3 s**-1", "m**2/3"),
        ("kg m{-2} s-1", "kg m-2"),
        ("mm/s water-equivalent", "mm water-equivalent"),
        ("[W/m2]", "J m-2"),
        ("kg-m-2-s-1", "kg m-2"),
        ("W-m-2", "J m-2"),
        ("W m\N{MINUS SIGN}2", "J m-2"),
        ("1.e-6 m/s", "1e-06 m"),
        ("ug PM2.5 m-2 s-1", "ug PM2.5 m-2"),
        ("kg CO2 m**-2 s**-1", "kg CO2 m**-2"),
        ("W/m2 (positive down)", "J m-2 (positive down)"),
        ("W m-2 sr-1 (cm-1)-1", "J m-2 sr-1 (cm-1)-1"),
        ("/s", "1"),
    ],
)
def test_a_rate_is_read_as_people_write_it(units, total):
    assert rate_of(units) == (1, total)


def test_a_period_stamped_at_its_end_is_kept_beside_the_next_stamped_at_its_start(lake):
    about = {"units": "mm", "cell_methods": "time: sum"}
    for starts, offset in (np.arange(3.0), 1), (np.arange(3.0, 6), 0):
        data = dataset("rain", starts + 1, starts + offset, np.c_[starts, starts + 1], **about)
        lake.ingest(saved(data), set={"model": "restamped"})
    result = lake.extract({"model": "restamped", "date": "all", "feature": POINT})
    assert result.to_xarray()["rain"].sum() == 21


def saved_as(lake, model, data, **keys):
    lake.ingest(saved(data), set={"model": model} | keys)
    return {"model": model, "date": "all", "time": "all", "feature": POINT}


def total_of(lake, request, reduce):
    [series] = lake.extract(request, reduce=reduce).series()
    return approx(series.values[:, 0].tolist()), series.units


@pytest.mark.parametrize("day", [0, 15, -1])
def test_a_monthly_instant_stands_for_its_month(lake, day):
    ends = months(2001, 36, "standard")
    times = ends[:, 1] - 1 if day < 0 else ends[:, 0] + day
    data = dataset("pr", np.ones(36), times, calendar="standard", units="mm/day")
    request = saved_as(lake, f"instants{day}", data)
    assert total_of(lake, request, "yearly-total") == ([365] * 3, "mm")
    assert total_of(lake, request | {"date": "20011201/to/20020228"}, "seasonal-total")[0] == [90]
    assert total_of(lake, request, "monthly-total")[0] == np.ptp(ends, axis=1).tolist()
    assert total_of(lake, request, "calendar-month-mean")[0] == [1] * 12


@pytest.mark.parametrize("every", [2, 3, 6])
def test_instants_that_are_months_apart_cover_their_year(lake, every):
    times = months(2001, 36)[::every, 0] + 15
    data = dataset("pr", np.ones(len(times)), times, units="mm/day")
    lake.ingest(saved(data), set={"model": f"apart{every}"}, schedule=f"every={every}mo")
    request = {"model": f"apart{every}", "date": "all", "feature": POINT}
    assert total_of(lake, request, "yearly-total")[0] == [365] * 3


def test_a_days_sum_in_a_rates_units_has_an_amount_for_its_total(lake):
    days, about = np.c_[0:31, 1:32] * 1.0, {"cell_methods": "area: mean time: sum"}
    data = dataset("prcp", np.full(31, 2.0), days.mean(1), days, units="mm/day", **about)
    assert total_of(lake, saved_as(lake, "daymet", data), "monthly-total") == ([62], "mm")
    data.prcp.attrs["units"] = "kg m-2 s-1"
    with pytest.raises(cubelake.BadRequest, match="has no total"):
        total_of(lake, saved_as(lake, "summed", data), "monthly-total")


def test_means_of_daily_totals_count_once_a_day(lake):
    about = {"units": "m", "long_name": "Total precipitation", "GRIB_stepType": "avgad"}
    data = dataset("tp", np.full(12, 0.002), months(2001, 12)[:, 0], **about)
    request = saved_as(lake, "moda", data, timespan="1mo")
    assert total_of(lake, request, "yearly-total") == ([0.73], "m")
    assert total_of(lake, request, "yearly-mean") == ([0.002], "m day**-1")


@pytest.mark.parametrize(
    ("units", "january", "year", "amount"),
    [
        ("mm/month", 1, 12, "mm"),
        ("kg m-2 yr-1", 31 / 365, 1, "kg m-2"),
        ("mm/Day", 31, 365, "mm"),
    ],
)
def test_a_rate_may_be_per_month_or_per_year(lake, units, january, year, amount):
    request = saved_as(lake, f"per{year}", monthly("pr", np.ones(12), units=units))
    assert total_of(lake, request, "yearly-total") == ([year], amount)
    assert total_of(lake, request, "yearly-mean/overall-total") == ([year], amount)
    assert values(lake, request, "monthly-total")[0] == approx(january)


@pytest.mark.parametrize(
    ("about", "wanted"),
    [
        ({"long_name": "Soil type", "units": "1"}, 1),
        ({"long_name": "Vegetation class", "units": "~"}, 1),
        ({"long_name": "Cover", "standard_name": "land_cover_lccs", "units": "none"}, 1),
        ({"long_name": "Fraction of each soil type", "units": "1"}, 3.4),
    ],
)
def test_codes_without_flags_are_not_interpolated(lake, about, wanted):
    data = dataset("slt", np.ones(1), [0.0], **about)
    data.slt[:, :, 2] = 7
    request = saved_as(lake, "codes" + about["long_name"][0].lower(), data)
    request |= {"interpolation": "linear", "feature": {"type": "timeseries", "points": [[50, 14]]}}
    assert values(lake, request, None) == approx([wanted])


@pytest.mark.parametrize(
    ("units", "same", "others"),
    [
        (
            "kg kg-1",
            ["kg/kg", "kg kg**-1", "kilogram per kilogram"],
            ["mol/mol", "g/g", "1", "g/kg"],
        ),
        ("m3 m-3", ["m3/m3", "m**3 m**-3", "m^3/m^3"], ["m2/m2", "m/m"]),
        ("kg kg-1 s-1", ["kg/kg/s"], ["s-1"]),
    ],
)
def test_a_ratio_may_be_spelt_in_any_way(units, same, others):
    assert [own for own in same + others if are_same(units, own)] == same


def test_a_mean_over_numbers_names_the_realizations(lake):
    request = ensemble(lake, "huss", "realization", [{}, {}])
    with pytest.raises(cubelake.BadRequest, match="`realization-mean`"):
        lake.extract(request, reduce="ensemble-mean")
