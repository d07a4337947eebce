"""Which time a variable has, where its file offers several or its bounds are odd."""

import numpy as np
import pytest

from cubelake.errors import BadRequest
from tests.cf.reading import read
from tests.datasets import dataset, months, saved

MEAN = {"units": "K", "cell_methods": "time: mean"}


def stamped_at_the_end(bounds):
    return dataset("tas", np.arange(len(bounds), dtype=float), bounds[:, 1], bounds, **MEAN)


def beside_means(coordinates):
    bounds = months(2000, 2, "360_day")
    data = dataset("tas", np.zeros(2), bounds.mean(1), bounds, "360_day", **MEAN)
    about = {"units": data.time.units, "calendar": "360_day", "standard_name": "time"}
    data["ice"] = data.tas.assign_attrs(cell_methods="time: point")
    data.coords["instant"] = "time", bounds[:, 1], about
    data.ice.encoding["coordinates"] = coordinates
    return data


def test_a_variable_has_the_time_that_it_names():
    assert read(saved(beside_means("instant"))).keys("param", "date") == [
        ("tas", "20000101"),
        ("tas", "20000201"),
        ("ice", "20000201"),
        ("ice", "20000301"),
    ]


def test_a_snapshot_that_names_neither_time_is_refused():
    with pytest.raises(BadRequest, match="ice has several times, time and instant"):
        read(beside_means(None))


def test_an_early_first_bound_is_mended_by_timespan_and_moves_no_other():
    bounds = months(2001, 3)
    sound = read(stamped_at_the_end(bounds.copy()))
    bounds[0, 0] -= 1 / 48
    with pytest.raises(BadRequest, match=r"begins minutes before.*timespan=1mo"):
        read(stamped_at_the_end(bounds))
    assert read(stamped_at_the_end(bounds), timespan="1mo") == sound


def test_a_timespan_that_the_bounds_contradict_is_refused():
    with pytest.raises(BadRequest, match="bounds of time disagree with `timespan=24h`"):
        read(stamped_at_the_end(months(2001, 3)), timespan="24h")


def test_a_first_period_of_no_length_is_skipped_by_name():
    bounds = np.array([[0.0, 0], [0, 1], [1, 2]])
    got = read(stamped_at_the_end(bounds))
    assert got.keys("date") == [("20000101",), ("20000102",)]
    assert got.first_cells() == [1, 2]
    assert got.skipped == ["the first time of tas of the Dataset: its period has no length"]


def test_means_follow_an_axis_that_was_corrected():
    bounds = months(2000, 2, "360_day")
    data = dataset("tos", np.zeros(2), bounds.mean(1) + 3600, bounds + 3600, "360_day", **MEAN)
    about = data.time.attrs | {"standard_name": "time", "bounds": "centred_bounds"}
    data.coords["centred"] = "time", bounds.mean(1), about
    data["centred_bounds"] = ("time", "ends"), bounds
    assert read(saved(data)).keys("date") == [("20100101",), ("20100201",)]


def test_a_snapshot_outside_the_bounds_of_its_axis_is_refused():
    data = beside_means("instant")
    data.coords["instant"] = data.instant.copy(data=data.instant.values - 3600)
    with pytest.raises(BadRequest, match="instant, which lies outside the bounds of time"):
        read(saved(data))


def test_a_snapshot_far_from_an_axis_without_bounds_is_refused():
    data = beside_means("instant").drop_vars(["tas", "time_bnds"])
    assert read(saved(data)).keys("date") == [("20000201",), ("20000301",)]
    data.coords["instant"] = data.instant.copy(data=data.instant.values - 3600)
    with pytest.raises(BadRequest, match="instant, which lies more than a step from time"):
        read(saved(data))


@pytest.mark.parametrize(
    ("lacking", "lengths"),
    [
        ([[0.5, -0.5]] * 3, ["1mo"] * 3),
        ([[0, -1], [0, -1], [0, -2]], ["1mo", "1mo", "696h"]),
        ([[0, -1]], ["720h"]),
        ([[0, -10]] * 2, ["504h", "432h"]),
    ],
    ids=["noons", "a short last month", "one period", "parts of months"],
)
def test_only_months_that_all_lack_one_step_are_whole(lacking, lengths):
    got = read(stamped_at_the_end(months(2001, len(lacking)) + lacking))
    assert [length for (length,) in got.keys("timespan")] == lengths


def test_snapshots_with_bounds_stay_snapshots():
    bounds = months(2001, 3)
    for times, about in (bounds[:, 0], {}), (bounds.mean(1), {"cell_methods": "time: point"}):
        assert read(dataset("v", times, times, bounds, **about)).keys("timespan") == [(None,)] * 3


def counted(units, times, calendar="proleptic_gregorian"):
    data = dataset("v", np.ones(len(times)), times, calendar=calendar)
    data.time.attrs["units"] = units
    return data


@pytest.mark.parametrize(
    ("units", "times", "calendar", "wanted"),
    [
        (
            "day as %Y%m%d.%f",
            [20000229.75, 20000301 + 1 / 72],
            "standard",
            "20000229T1800 20000301T0020",
        ),
        ("day as %Y%m%d.%f", [20000230, 20000301], "360_day", "20000230T0000 20000301T0000"),
        ("months since 1999-12-15 06:00", [-12, 2], "noleap", "19981215T0600 20000215T0600"),
        ("months since 2000-01-01", [0.5, 1.5], "360_day", "20000116T0000 20000216T0000"),
        ("years since 1850-7-1", np.float32([0, 150]), "standard", "18500701T0000 20000701T0000"),
    ],
)
def test_a_models_own_time_axis_is_read(units, times, calendar, wanted):
    got = read(saved(counted(units, times, calendar))).keys("date", "time")
    assert " ".join(map("T".join, got)) == wanted


@pytest.mark.parametrize(
    ("units", "times", "cause"),
    [
        ("months since 2000-01-01", [0.5], "parts of months"),
        ("day as %Y%m%d.%f", np.float32([20000102]), "float32"),
    ],
)
def test_a_time_axis_that_means_no_one_time_is_refused(units, times, cause):
    with pytest.raises(BadRequest, match=cause):
        read(saved(counted(units, times)))


@pytest.mark.parametrize(
    ("start", "lead"),
    [
        ({"standard_name": "forecast_reference_time"}, ((), np.timedelta64(72, "h"))),
        ({}, ((), np.timedelta64(72, "h"))),
        ({"standard_name": "forecast_reference_time"}, ((), 3, {"units": "day"})),
        ({"standard_name": "forecast_reference_time"}, ("lead", [72], {"units": "h"})),
    ],
)
def test_a_lead_is_never_dropped(start, lead):
    data = dataset("v", np.ones(1), [0.0])
    data = (data.expand_dims(lead=1) if lead[0] else data).assign_coords(lead=lead)
    data.time.attrs |= start
    with pytest.raises(BadRequest, match="nothing says what lead counts from"):
        read(data)
    data.time.attrs["standard_name"] = "forecast_reference_time"
    data.lead.attrs["standard_name"] = "forecast_period"
    if "units" in data.lead.attrs:
        data.lead.attrs["units"] = {"day": "days", "h": "hours"}[data.lead.units]
    assert read(data).keys("date", "step") == [("20000101", "72")]


def test_a_lead_beside_a_valid_time_moves_nothing():
    data = dataset("v", np.ones(1), [0.0]).assign_coords(lead=np.timedelta64(72, "h"))
    data.time.attrs["standard_name"] = "time"
    assert read(data).keys("date") == [("20000101",)]


def test_the_options_for_totals_move_no_instant():
    data = dataset("t2m", np.ones(2), [0.0, 1], GRIB_stepType="instant")
    with pytest.raises(BadRequest, match="t2m holds instants by its `GRIB_stepType`"):
        read(data, timespan="1h", timeoffset="end")
    assert read(data, timespan="24h").keys("date") == [("20000101",), ("20000102",)]
