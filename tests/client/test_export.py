"""Labels, values and the partial mark survive every format."""

import csv
import json

import numpy as np
import pandas as pd
import pytest
import xarray as xr

from cubelake import BadRequest, Missing
from cubelake.model.moments import Moments
from tests.client.answers import cells, days, result_of, variable

GAP = Missing({"param": "167", "date": "19900102"}, "expired", 1)
AWKWARD = [[0.1 + 0.2, np.nan], [-0.0, 5e-324]]
STATIONS = {"type": "timeseries", "points": [[10, 30], [20, 40]], "names": ["=1+1", 'Zü,"r" $^$']}
FORECAST = ("date", "time", "step")
SECONDS = xr.coders.CFDatetimeCoder(time_unit="s")


def runs(bases, hours):
    return Moments(days(*bases).base.repeat(len(hours)), np.tile(hours, len(bases)) * 3600)


@pytest.fixture
def partial():
    held = [(variable(model="icon"), days(0, 2, start="2500-01-01"), AWKWARD)]
    return result_of(held, missing=[GAP], feature=STATIONS)


def test_the_path_returned_for_a_file_at_home_can_be_opened(partial, tmp_path, monkeypatch):
    monkeypatch.setenv("HOME", str(tmp_path))
    assert json.loads(partial.save("~/a.json").read_text())["partial"]


def test_dataset_has_cf_labels_stations_and_the_mark(partial):
    dataset = partial.to_xarray()
    assert dataset["2t"].dims == ("time", "point")
    assert dataset["2t"].attrs["units"] == "K"
    assert str(dataset.time.values[1]) == "2500-01-03T00:00:00"
    assert dataset.station.values.tolist() == STATIONS["names"]
    assert (dataset.attrs["model"], dataset.attrs["partial"]) == ("icon", "true")
    assert json.loads(dataset.attrs["missing"])[0]["reason"] == "expired"


def test_absent_fields_differ_from_missing_cells():
    held = [
        (variable(model="icon", activity="a"), days(0, 1), [[1, np.nan], [3, 4]]),
        (variable(model="ifs", activity="b"), days(1), [[5, 6]]),
        (variable("130", model="ifs", activity="b", levelist="500"), days(1), [[7, 7]]),
        (variable("130", model="ifs", activity="b", levelist="1000"), days(1), [[8, 8]]),
    ]
    dataset = result_of(held).to_xarray()
    assert dataset["2t"].dims == ("time", "model", "cell")
    assert dataset["t"].dims == ("time", "model", "levelist", "cell")
    assert dataset["2t_present"].values.tolist() == [[True, False], [True, True]]
    assert dataset.activity.sel(model="ifs") == "b"
    assert dataset["t"].sel(model="ifs", levelist=1000, time="1990-01-02").values.tolist() == [8, 8]


def test_forecasts_have_runs_steps_and_periods():
    tp = {span: variable("228", FORECAST, "accum", timespan=span) for span in ("fs", "6h")}
    held = [
        (tp["fs"], runs([0, 1], [6]), [[1, 1], [3, 3]]),
        (tp["6h"], runs([0, 1], [12]), [[2, 2], [4, 4]]),
    ]
    dataset = result_of(held).to_xarray()
    assert dataset.tp.dims == ("reference_time", "step", "cell")
    assert dataset.tp.values[..., 0].tolist() == [[1, 2], [3, 4]]
    assert dataset.tp.attrs["cell_methods"] == "time: sum"
    assert dataset.time.attrs["bounds"] == "time_bounds"
    assert dataset.time_bounds.values[1, 1].astype(str).tolist() == [
        "1990-01-02T06:00:00",
        "1990-01-02T12:00:00",
    ]


def overlapping_periods():
    tp = {span: variable("228", FORECAST, "accum", timespan=span) for span in ("fs", "6h")}
    held = [(tp["fs"], runs([0], [6, 12]), [[1, 1], [3, 3]]), (tp["6h"], runs([0], [12]), [[2, 2]])]
    return result_of([*held, (variable(axes=FORECAST), runs([0], [0]), [[9, 9]])])


def test_two_periods_that_end_together_are_both_kept():
    dataset = overlapping_periods().to_xarray()
    noon = dataset.sel(time="1990-01-01T12:00")
    assert [noon.tp.sel(timespan=span).values[0] for span in ("fs", "6h")] == [3, 2]
    assert noon.tp_bounds.sel(timespan="6h").values[0] == np.datetime64("1990-01-01T06:00")


def test_monthly_means_cover_their_calendar_month():
    mean = variable(axes=("year", "month"), step_type="avg", timespan="1mo")
    frame = result_of([(mean, days(0, 31), [[1, 1], [2, 2]])]).to_pandas()
    assert frame.period_end.iloc[-1] == pd.Timestamp("1990-03-01")


def changing_grid():
    grids = {"h4": cells([10], [30]), "h8": cells([11, 12], [31, 32])}
    held = [(variable(gridspec="h8"), days(0), [[1, 2]]), (variable(), days(1), [[3]])]
    return result_of(held, grids)


def test_each_grid_of_a_series_keeps_its_own_coordinates():
    result = changing_grid()
    assert [field.latitude.tolist() for field in result.fields()] == [[11, 12], [10]]
    dataset = result.to_xarray()
    assert dataset.gridspec.values.tolist() == ["h8", "h8", "h4"]
    np.testing.assert_array_equal(dataset["2t"], [[1, 2, np.nan], [np.nan, np.nan, 3]])
    assert dataset["2t_present"].sel(grid="h4").values.tolist() == [False, True]


def test_a_trajectory_keeps_only_the_cells_swept_at_each_level():
    path = {"type": "trajectory", "points": [[10, 30, 500], [20, 40, 850]], "inflation": [1, 1, 10]}
    held = [(variable("130", levelist=level), days(0), [[1, 2]]) for level in ("500", "850")]
    result = result_of(held, feature=path)
    assert [field.values.tolist() for field in result.fields()] == [[1], [2]]
    assert result.to_pandas().latitude.tolist() == [10, 20]
    np.testing.assert_array_equal(result.to_xarray().t[0], [[1, np.nan], [np.nan, 2]])


@pytest.mark.parametrize("suffix", ["nc", "zarr"])
def test_netcdf_and_zarr_read_back_the_same(partial, tmp_path, suffix):
    for result in (partial, overlapping_periods(), changing_grid(), result_of([], missing=[GAP])):
        path = result.save(tmp_path / f"out.{suffix}")
        with xr.open_dataset(path, decode_times=SECONDS, decode_timedelta=True) as saved:
            dataset = result.to_xarray()
            parts = [name for name, own in saved.items() if "part_of" in own.attrs]
            order = list(dataset.dims)
            found = saved.drop_vars(parts).load().transpose(*order)
            xr.testing.assert_equal(found, dataset.transpose(*order))
            assert saved.attrs == result.to_xarray().attrs
    assert [path.name for path in tmp_path.iterdir()] == [f"out.{suffix}"]


def test_csv_is_exact_inert_and_marked(partial, tmp_path):
    with partial.save(tmp_path / "out.csv").open(encoding="utf-8") as file:
        *rows, note = csv.DictReader(file)
    values = np.array([float(row["value"] or "nan") for row in rows])
    assert values.tobytes() == np.array(AWKWARD).tobytes()
    assert [row["station"] for row in rows[:2]] == ["'=1+1", STATIONS["names"][1]]
    assert {row["partial"] for row in rows} == {"true"}
    assert note["missing"] == str(GAP)


def test_parquet_and_pandas_agree(partial, tmp_path):
    saved, frame = pd.read_parquet(partial.save(tmp_path / "out.parquet")), partial.to_pandas()
    assert saved.attrs == frame.attrs and frame.attrs["partial"] == "true"
    assert saved.value.values.tobytes() == np.array(AWKWARD).tobytes()
    assert saved.station.tolist() == frame.station.tolist() == STATIONS["names"] * 2
    assert saved.time.iloc[-1].year == 2500


def test_json_holds_values_and_the_mark(partial, tmp_path):
    document = json.loads(partial.save(tmp_path / "out.json").read_bytes())
    assert document["partial"] and document["missing"][0]["key"] == GAP.key
    assert document["series"][0]["values"] == [[0.1 + 0.2, None], [-0.0, 5e-324]]
    assert document["series"][0]["times"][0] == "2500-01-01T00:00:00Z"


@pytest.mark.parametrize("suffix", ["csv", "parquet", "json"])
def test_an_empty_partial_result_still_says_what_is_missing(tmp_path, suffix):
    path = result_of([], missing=[GAP]).save(tmp_path / f"out.{suffix}")
    assert b"19900102" in path.read_bytes()


def test_bad_output_paths_are_refused_by_name(partial, tmp_path):
    (tmp_path / "mine.zarr").mkdir()
    for name, cause in [("a.xls", ".parquet"), ("no/a.nc", "No such"), ("mine.zarr", "neither")]:
        with pytest.raises(BadRequest, match=cause):
            partial.save(tmp_path / name)


def test_series_profiles_and_maps_are_drawn(partial, tmp_path):
    levels = [(variable("130", levelist=level), days(0), [[1, 2]]) for level in ("500", "850")]
    box = {"type": "boundingbox", "points": [[0, 0], [30, 50]]}
    for result, expected in [
        (partial, "PARTIAL"),
        (result_of(levels, feature=STATIONS), "level"),
        (result_of(levels, feature=box), "°E"),
        (changing_grid(), "gridspec=h8"),
    ]:
        assert expected in result.plot(tmp_path / "out.svg").read_text()


def test_a_probability_is_a_variable_of_its_own_and_a_spread_lends_no_label():
    held = [(variable(threshold="gt273"), days(0), [[80, 90]]), (variable(), days(0), [[280, 281]])]
    dataset = result_of(held).to_xarray()
    assert {name: (own.units, own.max()) for name, own in dataset.items()} == {
        "2t": ("K", 281),
        "2t_probability": ("%", 90),
    }
    held = [(variable(derived=own), days(0), [[1, 2]]) for own in ("sd", "weighted-mean")]
    assert "units_metadata" not in result_of(held).to_xarray()["2t"].attrs


@pytest.mark.parametrize(
    ("keys", "positive"),
    [
        ({"levtype": "depthbelowsea"}, "down"),
        ({"levtype": "sfc", "levelkind": "depthbelowlandlayer"}, "down"),
        ({"levtype": "sfc", "levelkind": "heightaboveground"}, "up"),
        ({"levtype": "isothermal"}, None),
    ],
)
def test_levels_point_only_the_way_that_is_known(keys, positive):
    held = [(variable(levelist=level, **keys), days(0), [[1, 2]]) for level in ("5", "50")]
    assert result_of(held).to_xarray().levelist.attrs.get("positive") == positive


@pytest.mark.parametrize("key", ["value", "station", "point", "latitude"])
def test_a_key_may_have_the_name_of_a_column(key):
    held = [(variable(**{key: own}), days(0), [[n, n]]) for n, own in enumerate("ab")]
    result = result_of(held, feature=STATIONS)
    table, dataset = result.to_pandas(), result.to_xarray()
    assert table.value.tolist() == [0, 0, 1, 1] and table.station.tolist() == STATIONS["names"] * 2
    assert table[key if key == "point" else f"key_{key}"].tolist() == list("aabb")
    along = key if key == "value" else f"key_{key}"
    assert dataset["2t"].sel({along: "b"}).values.tolist() == [[1, 1]]
    assert dataset.station.values.tolist() == STATIONS["names"]
