"""Totals that are not what they seem: per day, emptied without notice, or coarsely packed."""

import eccodes
import numpy as np
import pytest

import cubelake
from tests import gribs
from tests.reductions.test_meanings import BOX, POINT, by_day, field, load, total

CELLS = 496


@pytest.fixture(scope="module")
def lake(shared_cluster):
    return shared_cluster.connect()


def running(totals, param=228228, **packing):
    """A field for each day of one run."""
    keys = {"paramId": param, "stepType": "accum"}
    return [
        gribs.message(keys | {"stepRange": f"0-{24 * day}"}, values=values, **packing)
        for day, values in enumerate(totals, 1)
    ]


def jittering():
    """It rains in every other cell, so the packing coarsens and the others' totals move."""
    random = np.random.default_rng(0)
    days = random.uniform(0, 40, (31, CELLS)) * (np.arange(CELLS) % 2)
    return random.uniform(1, 10, CELLS) + days.cumsum(axis=0) + np.arange(31)[:, None] % 2 * 1e-3


@pytest.mark.parametrize("indicator", [{}, {"timeRangeIndicator": 130, "P1": 24, "P2": 24}])
def test_monthly_means_of_rain_are_per_day(lake, indicator):
    keys = {"class": "ea", "stream": "moda", "paramId": 228} | indicator
    fields = [
        gribs.message(keys | {"dataDate": 20190001 + 100 * month}, edition=1, values=[2.0] * CELLS)
        for month in range(1, 13)
    ]
    request = load(lake, f"moda{len(indicator)}", fields)
    [year] = lake.extract(request, reduce="yearly-total").series()
    assert (year.values.item(), year.units) == (730, "m")
    assert lake.extract(request).to_xarray()["tp"].attrs["units"] == "m day-1"
    with pytest.raises(cubelake.BadRequest, match="Ask for its `total`"):
        lake.extract(request, reduce="yearly-sum")


@pytest.mark.parametrize("packing", ["grid_simple", "grid_ccsds", "grid_complex", "grid_jpeg"])
def test_coarse_packing_gives_no_negative_rain(lake, packing):
    totals = jittering()
    request = load(lake, packing, running(totals, bits=10, packing=packing)) | {"feature": BOX}
    [plain] = lake.extract(request).series()
    added = np.diff(plain.values, axis=0, prepend=0)
    assert added.min() < -0.1
    [days] = lake.extract(request, reduce="daily-sum").series()
    assert np.array_equal(days.values, np.maximum(added, 0))
    # Setting each day's fall to zero would add rain to the month.
    [month] = lake.extract(request, reduce="monthly-sum").series()
    assert month.values[0] == pytest.approx(plain.values[-1], rel=1e-12)


@pytest.mark.parametrize("reduce", ["daily-sum", "area-mean/monthly-sum", "area-sum/daily-max"])
@pytest.mark.parametrize("together", [True, False])
def test_a_total_that_is_emptied_is_refused(lake, reduce, together):
    fields = running(np.outer([4, 8, 12, 4, 8], np.linspace(1, 2, CELLS)))
    name = f"emptied-{together}"
    request = load(lake, name, fields[:2] if together else fields) | {"case": name, "feature": BOX}
    if together:
        lake.ingest(fields[2:], "orca", stream=name, set={"case": name})
    with pytest.raises(cubelake.BadRequest, match=r"total of tp falls by .* at 2020-01-05T00"):
        lake.extract(request, partial=True, reduce=reduce)


@pytest.mark.parametrize("reduce", ["area-mean/daily-sum", "area-sum/monthly-total"])
def test_an_emptied_total_is_refused_though_the_mean_of_the_area_rises(lake, reduce):
    storm = 40.0 * (np.arange(CELLS) % 2)
    totals = [np.full(CELLS, 4.0), np.full(CELLS, 8.0), storm, storm + 4]
    request = load(lake, "storm", running(totals)) | {"feature": BOX}
    with pytest.raises(cubelake.BadRequest, match=r"total of tp falls by 8 at 2020-01-04T00"):
        lake.extract(request, partial=True, reduce=reduce)


def test_an_area_mean_of_rain_adds_nothing_for_coarse_packing(lake):
    dry = jittering()[0] + np.zeros((31, 1))
    dry[:, -1] = 1000 * np.arange(1, 32)  # outside the box
    request = load(lake, "dry", running(dry, bits=10)) | {"feature": BOX}
    [totals] = lake.extract(request, reduce="area-mean").series()
    assert np.diff(totals.values[:, 0]).min() < 0
    [month] = lake.extract(request, reduce="area-mean/monthly-sum").series()
    assert month.values.item() == pytest.approx(totals.values[-1, 0], rel=1e-12)


@pytest.mark.parametrize("sealed", [False, True])
def test_the_packing_decides_how_far_a_total_may_fall(make_cluster, sealed):
    lake = make_cluster(nodes=1, copies=1).connect()
    totals = np.array([np.linspace(0, 255, CELLS), np.linspace(0, 255, CELLS) - 0.75]).clip(0)
    for bits in (8, 12):
        lake.ingest(running(totals, bits=bits), stream=f"b{bits}", set={"case": bits})
    if sealed:
        lake.seal()
    request = {"step": "all", "feature": BOX, "reduce": "daily-sum"}
    assert lake.extract(request | {"case": 8}).series()[0].values[1].tolist() == [0] * 81
    with pytest.raises(cubelake.BadRequest, match="more than its packing explains"):
        lake.extract(request | {"case": 12})


def balance(hours):
    """A running total with a local code, which loses 1 an hour."""
    keys = {"productDefinitionTemplateNumber": 8, "typeOfStatisticalProcessing": 1}
    keys |= {"parameterCategory": 1, "parameterNumber": 250, "stepRange": f"0-{hours}"}
    return field(0, keys, -hours, mars=False)


def test_the_reset_of_a_total_that_no_table_names_is_no_negative_amount(lake):
    keys = {"productDefinitionTemplateNumber": 8, "typeOfStatisticalProcessing": 1}
    keys |= {"parameterCategory": 1, "parameterNumber": 250}

    def sent(*totals):
        spans = ({"stepRange": f"0-{24 * day}"} for day in range(1, 6))
        return [
            field(0, keys | span, own, mars=False) for span, own in zip(spans, totals, strict=True)
        ]

    with pytest.raises(cubelake.BadRequest, match=r"falls by 8 .*`--set param=`"):
        by_day(lake, load(lake, "unnamed-emptied", sent(4, 8, 12, 4, 8)), "daily-total")
    signed = by_day(lake, load(lake, "unnamed-signed", sent(4, 8, 2, -4, 8)), "daily-total")
    assert signed == {1: 4, 2: 4, 3: -6, 4: -6, 5: 12}
    lake.ingest(sent(4, 8, 12, 4, 8), set={"case": "renamed-balance", "param": "e"})
    request = {"case": "renamed-balance", "step": "all", "feature": POINT}
    assert by_day(lake, request, "daily-total")[4] == -8


def test_a_total_that_no_table_names_may_be_negative(lake):
    request = load(lake, "balance", [balance(hours) for hours in (12, 24, 36, 48)])
    assert by_day(lake, request, "daily-total") == {1: -24, 2: -24}


@pytest.mark.parametrize("packing", ["decimal", "constant", "floats"])
def test_a_difference_meets_a_threshold_at_the_precision_of_its_packing(lake, packing):
    tenths = np.array([33, 10, 28, 10, 0, 80, 10, 3001, 10, 7, 10, 0])
    slope = np.arange(CELLS) % 7 * (packing != "constant")
    totals = np.add.outer(tenths.cumsum(), slope) / 10
    fields = running(totals, packing="grid_ieee" if packing == "floats" else "grid_simple")
    if packing == "decimal":
        fields = list(map(in_tenths, fields, totals))
    request = load(lake, f"wet-{packing}", fields) | {"feature": BOX}
    for limit, days in ({"at_least": 1}, 9), ({"above": 1}, 4), ({"equals": 0.7}, 1):
        how = ["daily-total", {"time": "count", "period": "all"} | limit]
        assert set(lake.extract(request, reduce=how).series()[0].values.ravel()) == {days}


def in_tenths(message, values):
    handle = eccodes.codes_new_from_message(message)
    eccodes.codes_set_key_vals(handle, {"bitsPerValue": 0, "decimalScaleFactor": 1})
    eccodes.codes_set_values(handle, values)
    message = eccodes.codes_get_message(handle)
    eccodes.codes_release(handle)
    return message


def test_a_gap_in_a_running_total_is_named_and_spoils_only_its_own_day(lake):
    request = load(lake, "holed", [total(0, 0, step) for step in range(6, 73, 6) if step != 36])
    with pytest.raises(cubelake.Incomplete, match="step=36"):
        lake.extract(request, reduce="daily-max")
    [peaks] = lake.extract(request, partial=True, reduce="daily-max").series()
    assert (peaks.values[::2, 0].tolist(), peaks.whole.tolist()) == ([6, 18], [True, False, True])
    [sums] = lake.extract(request, partial=True, reduce="daily-sum").series()
    assert sums.values[:, 0].tolist() == [24, 48, 72]


def test_a_gap_in_a_running_total_spoils_a_sum_of_the_areas_peaks(lake):
    totals = np.array([(step + np.arange(CELLS) % 2) // 2 for step in range(1, 9)], float)
    keys = [
        {"paramId": 228228, "stepType": "accum", "stepRange": f"0-{6 * n}"} for n in range(1, 9)
    ]
    fields = [gribs.message(own, values=values) for own, values in zip(keys, totals, strict=True)]
    request = load(lake, "peaks", fields[:5] + fields[6:]) | {"feature": BOX}
    [peaks] = lake.extract(request, partial=True, reduce="area-max/daily-sum").series()
    assert (peaks.values[:, 0].tolist(), peaks.whole.tolist()) == ([4, 3], [True, False])
    [means] = lake.extract(request, partial=True, reduce="area-mean/daily-sum").series()
    assert (means.values[:, 0].tolist(), means.whole.tolist()) == ([2, 2], [True, True])


def test_a_gap_that_leaves_a_day_one_stretch_spoils_its_peak(lake):
    request = load(lake, "halves", [total(0, 0, step) for step in range(12, 73, 12) if step != 36])
    [peaks] = lake.extract(request, partial=True, reduce="daily-max").series()
    assert peaks.whole.tolist() == [True, False, True]


def test_no_difference_bridges_the_months_that_are_left_out(lake):
    request = load(lake, "bridged", [total(0, 0, 24 * day) for day in range(1, 70)])
    local = {"time": "sum", "period": "month", "utc_offset": -6}
    result = lake.extract(request | {"month": "1/3"}, partial=True, reduce=local)
    assert result.series()[0].values[0, 0] == 24 * sum(range(2, 32))
    assert any("cannot be split" in (entry.note or "") for entry in result.missing)


def test_evaporation_may_go_either_way(lake):
    request = load(lake, "evaporation", running(np.outer([-1, -3, -2], np.ones(CELLS)), 260259))
    [days] = lake.extract(request, reduce="daily-sum").series()
    assert days.values.ravel().tolist() == [-1, -2, 1]


def test_the_first_hour_of_each_run_is_in_the_series_of_the_others(lake):
    fields = [total(run, step - 1, step) for run in (6, 18) for step in range(1, 13)]
    [series] = lake.extract(load(lake, "hourly", fields)).series()
    assert (series.key["timespan"], series.values.ravel().tolist()) == ("1h", [1] * 18 + [2] * 6)
    assert [key["timespan"] for key in series.keys()][11:14] == ["1h", "fs", "1h"]  # noqa: SIM118


def test_a_mean_of_totals_says_per_what(lake):
    request = load(lake, "per", [total(0, hour, hour + 3) for hour in range(0, 24, 3)])
    [series] = lake.extract(request, reduce="daily-mean").series()
    assert (series.values.item(), series.measure.per) == (3, "3 hours")
    assert series.variable.long_name.endswith("daily mean of the amounts per 3 hours")


@pytest.mark.parametrize("period", ["day", "all"])
def test_a_local_day_that_cuts_the_hours_names_the_cause(lake, period):
    request = load(lake, "india", [total(0, hour, hour + 1) for hour in range(72)])
    del request["date"], request["time"], request["step"]
    local = {"time": "sum", "utc_offset": 5.5}
    with pytest.raises(
        cubelake.Incomplete, match=r"23:30 to .*00:30 .* cannot be split.*utc_offset"
    ):
        lake.extract(request | {"valid": "20200102"}, reduce=local | {"period": period})


def test_a_parameter_without_an_id_is_known_by_the_table(lake):
    def unnamed(number):
        keys = {"centre": 85, "parameterCategory": 19, "parameterNumber": number}
        codes = 61 + 10 * (np.arange(CELLS) % 2)
        fields = [gribs.message(keys | {"step": step}, values=codes, mars=False) for step in (0, 6)]
        return load(lake, f"n{number}", fields) | {"feature": BOX}

    weather, unknown = unnamed(25), unnamed(250)
    assert set(lake.extract(weather, grid="1.5/1.5").series()[0].values.ravel()) == {61, 71}
    with pytest.raises(cubelake.BadRequest, match="codes of categories"):
        lake.extract(weather, reduce="area-mean")
    for how in ({"reduce": "area-mean"}, {"grid": "1.5/1.5"}):
        with pytest.raises(cubelake.BadRequest, match="d0c19n250 is in no table"):
            lake.extract(unknown, **how)
    assert lake.extract(unknown, reduce="area-max").series()[0].values.max() == 71
    stored = [bytes(lake.download(key)) for key in lake.keys({"case": unknown["case"]})]
    lake.ingest(stored, set={"case": "renamed", "param": "2t"})
    [renamed] = lake.extract(unknown | {"case": "renamed"}, reduce="area-mean").series()
    assert renamed.units == "K" and 61 < renamed.values.min() < 71


@pytest.mark.parametrize(
    ("reduce", "units", "kind"),
    [
        ("daily-mean", "K", "on_scale"),
        ("daily-sum", "K", "unknown"),
        ("daily-std", "K", "difference"),
        ("overall-trend", "K year-1", "difference"),
        ({"time": "anomaly", "baseline": "20200101/to/20200102"}, "K", "difference"),
    ],
)
def test_differences_of_temperature_are_marked(lake, reduce, units, kind):
    fields = [field(12 * n, {"paramId": 167}, 280 + n, edition=1) for n in range(4)]
    request = load(lake, "kelvin", fields) | {"feature": POINT}
    about = lake.extract(request, reduce=reduce).to_xarray()["2t"].attrs
    assert (about["units"], about["units_metadata"]) == (units, f"temperature: {kind}")
    assert reduce != "daily-mean" or about["standard_name"] == "air_temperature"


def test_an_accumulated_rate_has_the_units_of_an_amount(lake):
    keys = {"productDefinitionTemplateNumber": 8, "typeOfStatisticalProcessing": 1}
    keys |= {"parameterCategory": 1, "parameterNumber": 77}
    fields = [
        gribs.message(keys | {"stepRange": f"0-{hours}"}, values=[hours / 2] * CELLS, mars=False)
        for hours in (12, 24)
    ]
    request = load(lake, "accumulated-rate", fields)
    [day] = lake.extract(request, reduce="daily-total").series()
    assert (day.values.item(), day.units) == (12, "kg m**-2")
    assert lake.extract(request).series()[0].units == "kg m**-2"


def test_the_speed_of_a_mean_wind_is_not_called_a_mean_speed(lake):
    keys = {"class": "ea", "type": "an", "stream": "moda"}
    fields = [gribs.message(keys | {"paramId": param}, edition=1) for param in (165, 166)]
    request = load(lake, "mean-wind", fields) | {"param": "165/166"}
    [speed] = lake.extract(request, reduce="wind-speed").series()
    assert speed.variable.long_name == "Speed of the time-mean 10 metre wind"


@pytest.mark.parametrize("area", ["mean", "sum"])
def test_a_small_fall_in_every_cell_gives_an_area_no_negative_rain(lake, area):
    totals = np.linspace(0, 100, CELLS) + np.array([[1], [0.99], [0.98]])
    request = load(lake, f"falling-{area}", running(totals, bits=10)) | {"feature": BOX}
    for over_time in ("daily-total", "daily-min", "daily-mean", "daily-p10", "overall-min"):
        [series] = lake.extract(request, reduce=f"area-{area}/{over_time}").series()
        assert series.values.min() == 0
