"""Every interface gives a point the same cell, and none gives it a far one."""

import json
import pickle

import numpy as np
import pandas as pd
import pytest
import xarray as xr

from cubelake import BadRequest, grib
from cubelake.frontends.polytope import regridding
from cubelake.protocol.api import Query
from tests import gribs
from tests.frontends.conftest import Http
from tests.geometry.grids import Case
from tests.gridded.holdings import EVERY, GRIDS, SPIRAL, centres, field, request, smooth
from tests.gridded.interfaces import Interfaces, from_view

AWKWARD = [[90, 0], [-90, 77], [89.7, -130], [0.3, 180], [0.3, -180], [12.3, 359.9], [51.3, -0.1]]
NEW_YORK = {"latitude": 40.7, "longitude": -74.0, "method": "nearest"}
EUROPE = {"type": "polygon", "shape": [[42, -8], [56, -8], [56, 15], [42, 10]]}
ASSETS = "id,city,lat,lon\n007,Paris,48.86,2.35\nP-2,Sydney,-33.9,151.2\nP-3,Paris,48.85,2.3\n"


@pytest.fixture(scope="module")
def http(cluster):
    with Http(cluster) as session:
        yield session


@pytest.fixture
def assets(tmp_path):
    (tmp_path / "assets.csv").write_text(ASSETS)
    return tmp_path / "assets.csv"


def some_points(seed):
    rng = np.random.default_rng(seed)
    anywhere, nearby = rng.uniform([-90, -360], [90, 360], (15, 2)), rng.normal(0, 9, (25, 2))
    return np.vstack([AWKWARD, anywhere, nearby + np.array([49, 3])])


@pytest.mark.parametrize("name", EVERY)
def test_the_interfaces_agree_with_each_other_and_with_brute_force(lake, http, name):
    points, ask = some_points(EVERY.index(name)), Interfaces(lake, http, request(name))
    rows = ask.extract(points)
    for other in (ask.page, ask.csv, ask.polytope, ask.edr, ask.view):
        np.testing.assert_allclose(other(points), rows, rtol=0, atol=1e-9, err_msg=other.__name__)
    grid = Case(None, *(centres(field(name)) if name in GRIDS else SPIRAL.T))
    stored = grib.decode(field(name))
    for point, (latitude, longitude, value) in zip(points, rows, strict=True):
        distances = grid.distances(*point)
        if np.isnan(latitude):
            assert name in ("rotated", "lambert") and distances.min() > 0.25
        else:
            given = grid.distances(latitude, longitude) < 1e-4
            assert distances[given].min() < distances.min() + 1e-4 and value in stored[given]
            assert distances.min() < 2.2


@pytest.mark.parametrize("name", EVERY)
@pytest.mark.parametrize("cut", [{"feature": EUROPE}, {"area": "56/-8/44/12"}])
def test_a_narrowed_view_has_a_points_own_cell_or_lists_the_point(lake, http, name, cut):
    points = some_points(7)
    expected = Interfaces(lake, http, request(name)).extract(points)
    [area] = lake.extract(request(name) | cut).series()
    held = set(zip(area.latitude.round(8), area.longitude.round(8), strict=True))
    expected[[(north, east) not in held for north, east, _ in expected.round(8)]] = np.nan
    assert 5 < np.isfinite(expected[:, 0]).sum() < 30
    view = lake.open_dataset(request(name) | cut)["2t"]
    np.testing.assert_allclose(from_view(view, points), expected, rtol=0, atol=1e-9)


@pytest.mark.parametrize("name", EVERY)
@pytest.mark.parametrize("chunks", [None, {}])
def test_a_view_can_be_narrowed_step_by_step(lake, name, chunks):
    whole = lake.open_dataset(request(name), chunks=chunks)["2t"]
    paris = {"latitude": 48.86, "longitude": 2.35, "method": "nearest"}
    if "rlat" in whole.dims or "y" in whole.dims:
        box = whole[:, 10:40, 5:40][:, ::-1]
    else:
        box = whole.sel(latitude=slice(30, 60), longitude=slice(-10, 30))
        box = box.sel(latitude=slice(55, 40), longitude=slice(355, 15))
        assert box.longitude.max() > 355 and 40 <= box.latitude.min() < box.latitude.max() <= 55
    for narrowed in (box, pickle.loads(pickle.dumps(box)), (box + 0).copy(), box.compute()):
        assert np.array_equal(narrowed.sel(**paris), whole.sel(**paris))
        with pytest.raises(KeyError, match="no cell in the view"):
            narrowed.sel(**NEW_YORK)
    with pytest.raises(KeyError):
        box.sel(**paris, tolerance=0.001)
    assert np.isfinite(box.sel(**NEW_YORK, tolerance=80)).all()


def test_the_longitudes_of_a_view_go_round(lake):
    view = lake.open_dataset(request("regular"))["2t"].isel(time=0)
    stored = grib.decode(field("regular")).reshape(91, 180)
    assert view.sel(**NEW_YORK) == view.sel(latitude=40, longitude=-74) == stored[25, 143]
    assert view.sel(longitude=[359.5, -181.2], method="nearest").longitude.values.tolist() == [
        0,
        178,
    ]
    box = view.sel(longitude=slice(-4, 2))
    assert box.longitude.values.tolist() == [-4, -2, 0, 2] and box.longitude.units == "degrees_east"
    assert np.array_equal(box, stored[:, [178, 179, 0, 1]])
    assert np.array_equal(view.sel(longitude=slice(178, -178)), stored[:, 89:92])
    cities = {"latitude": [40.7, -33.9], "longitude": [-74, 151.2]}
    pairs = {name: xr.DataArray(own, {"city": ["NY", "Sydney"]}) for name, own in cities.items()}
    assert view.sel(pairs, method="nearest").sel(city="Sydney") == stored[62, 76]


def test_between_two_rows_a_view_takes_the_one_that_is_nearer_on_the_sphere(lake):
    points = [[north, east] for north in (45, 44.998, -44.998) for east in (10, 10.1, -73.1)]
    at_points = {"type": "position", "points": points}
    [expected] = lake.extract(request("regular"), feature=at_points).series()
    assert expected.latitude[3:6].tolist() == [44, 44, 46]
    view = lake.open_dataset(request("regular"))["2t"]
    assert np.array_equal(from_view(view, points)[:, 0], expected.latitude)
    north, east = (xr.DataArray(own, dims="point") for own in np.transpose(points))
    pairs = view.sel(longitude=east, latitude=north, method="nearest")
    assert np.array_equal(pairs, expected.values)
    view.sel(longitude=-73.1, method="nearest")  # It has no say in the next selection.
    assert view.sel(latitude=44.998, method="nearest").latitude == 44


def test_a_view_mixes_with_other_datasets(lake):
    view = lake.open_dataset(request("regular"))["2t"]
    part = lake.extract(request("regular", area="50/0/40/20")).to_xarray()["2t"]
    for difference in (view - part, part - view):
        assert difference.shape == part.shape and not difference.any()
    assert (view - view.mean("time")).sel(**NEW_YORK).longitude == 286
    assert view.weighted(np.cos(np.radians(view.latitude))).mean() == pytest.approx(283, abs=0.01)
    assert view.interp(latitude=49, longitude=3)[0] == pytest.approx(smooth(49, 3), abs=0.01)
    cells = lake.open_dataset(request("healpix"))["2t"]
    both = xr.concat([cells[:, :900], cells[:, 5000:]], "cell").rename(latitude="lat")
    south = {"longitude": -74, "method": "nearest"}
    assert np.array_equal(both.sel(lat=-40, **south), cells.sel(latitude=-40, **south))


@pytest.mark.parametrize("blend", [{}, {"interpolation": "linear"}])
@pytest.mark.parametrize("reduce", [{}, {"reduce": "overall-max"}])
def test_a_partial_answer_lists_a_point_that_is_off_the_grid(lake, assets, blend, reduce):
    asked = request("lambert") | blend | reduce
    with pytest.raises(BadRequest, match=r"point 'P-2' .* outside the regional grid .* partial"):
        lake.extract(asked, feature=assets)
    result = lake.extract(asked, partial=True, feature=assets)
    [missing] = result.missing
    [series] = result.series()
    place = {"point": "2", "station": "Sydney", "id": "P-2", "latitude": "-33.9"}
    assert missing.reason == "uncovered" and missing.key.items() >= place.items()
    others = {"type": "timeseries", "points": [[48.86, 2.35], [48.85, 2.3]]}
    [expected] = lake.extract(asked, feature=others).series()
    assert np.array_equal(series.values[:, ::2], expected.values)
    assert np.isnan(series.values[:, 1]).all()
    assert (series.latitude[1], series.longitude[1], series.index[1]) == (-33.9, 151.2, -1)


def test_a_point_off_one_of_two_grids_is_had_from_the_other(lake, assets):
    both = request("lambert", expver="0001/0005")
    result = lake.extract(both, partial=True, feature=assets)
    assert result.to_xarray()["2t"].count("time").values.tolist() == [[2, 2, 2], [2, 0, 2]]
    assert [entry.key["id"] for entry in result.missing] == ["P-2"]


def test_a_view_of_points_lists_those_off_the_grid(lake, assets):
    with pytest.raises(BadRequest, match="id=P-2"):
        lake.open_dataset(request("lambert"), feature=assets)
    view = lake.open_dataset(request("lambert"), feature=assets, partial=True)
    assert view.partial == "true" and json.loads(view.missing)[0]["key"]["id"] == "P-2"
    assert view["2t"][:, 1].isnull().all() and view["2t"][:, 2].notnull().all()
    assert view.sel(latitude=48.85, longitude=2.3, method="nearest").id == "P-3"


def test_a_points_id_reaches_every_format(lake, http, assets, tmp_path, earthkit):
    result, ids = lake.extract(request("regular", step="0"), feature=assets), ["007", "P-2", "P-3"]
    saved = {end: result.save(tmp_path / f"a.{end}") for end in ("csv", "parquet", "nc", "zarr")}
    tables = [pd.read_csv(saved["csv"], dtype=str), pd.read_parquet(saved["parquet"])]
    with xr.open_dataset(saved["nc"]) as netcdf, xr.open_dataset(saved["zarr"]) as zarr:
        for own in (*tables, result.to_pandas(), result.to_xarray(), netcdf["2t"], zarr["2t"]):
            assert list(own["id"].values) == ids and own["station"].values[2] == "Paris"
    body = {"request": result.request}
    assert http.post("/v1/extract?format=json", json=body).json()["ids"] == ids
    standard = http.post("/v1/extract?format=covjson", json=body).json()
    profiles = result.request["feature"] | {"type": "verticalprofile"}
    dialect = [earthkit(result.request | more).path for more in ({}, {"feature": profiles})]
    series, profile = (json.loads((tmp_path / own).read_text()) for own in dialect)
    for document in (standard, series):
        assert [own["mars:metadata"]["id"] for own in document["coverages"]] == ids
    assert [own["cubelake:point"]["id"] for own in profile["coverages"]] == ids


def test_cropped_grib_names_its_snapshot(lake, http):
    cropped = request("regular", area="56/-8/44/12")
    body = {"verb": "retrieve", "request": json.dumps(cropped)}
    answer = http.post("/api/v1/requests/any", json=body)
    while answer.status_code == 202:
        answer = http.get(answer.headers["Location"].removeprefix(http.root))
    snapshot = answer.headers["X-Snapshot"]
    assert lake.extract(cropped, as_of=snapshot).snapshot == snapshot


@pytest.mark.parametrize("name", ["gaussian", "reduced", "healpix"])
@pytest.mark.parametrize("method", ["linear", "nearest"])
def test_a_pole_has_one_value(lake, name, method, tmp_path, monkeypatch):
    asked = request(name, step="0", grid="10/0.5", interpolation=method)
    got = lake.extract(asked).to_xarray()["2t"][0]
    assert not np.ptp(got[[0, -1]].values, axis=1).any()
    if method == "linear":
        assert abs(got - smooth(got.latitude, got.longitude))[[0, 1, 2, -2, -1]].max() < 0.06
    monkeypatch.setattr(regridding, "MAX_TARGETS", 0)  # so that whole fields are interpolated
    regridding.write_regridded(lake, Query(asked), tmp_path / "out.grib", 1 << 30)
    assert np.allclose(grib.decode((tmp_path / "out.grib").read_bytes()), got.values.ravel())


def blowing_over_the_pole(latitude, longitude):
    return 10 * np.sin(np.radians(longitude))


def test_a_wind_at_a_pole_keeps_its_component_along_each_meridian(lake):
    lake.ingest(field("gaussian", 165, of=blowing_over_the_pole, expver="0040"))
    got = lake.extract({"expver": "0040", "grid": "10/10"}).to_xarray()["10u"][0, 0]
    assert np.allclose(got, blowing_over_the_pole(90, got.longitude), atol=0.01)


def test_a_nested_target_may_be_named_as_ecmwf_does(lake):
    [got] = lake.extract(request("healpix", step="0", grid="HN8")).series()
    assert np.allclose([got.latitude, got.longitude], centres(gribs.message(grid="healpix_nested")))


@pytest.mark.parametrize(("step", "columns"), [(0.7, 515), (1.1, 328), (7, 52)])
def test_a_global_step_need_not_divide_the_circle(lake, tmp_path, step, columns):
    asked = request("healpix", step="0", grid=f"{step}/7")
    assert np.allclose(lake.extract(asked).to_xarray().longitude, np.arange(columns) * step)
    regridding.write_regridded(lake, Query(asked), tmp_path / "out.grib", 1 << 30)
    message = (tmp_path / "out.grib").read_bytes()
    assert gribs.get(message, "Ni") == columns
    assert np.allclose(grib.decode(message), smooth(*centres(message)), atol=0.05)


def test_a_rotated_grids_mapping_places_its_cells(lake):
    import pyproj

    box = lake.extract(request("rotated", area="52/0/48/8")).to_xarray()
    assert box.crs.earth_radius == 6_371_229
    system = pyproj.CRS.from_cf(box.crs.attrs)
    turn = pyproj.Transformer.from_crs(system, system.source_crs, always_xy=True).transform
    assert np.allclose(turn(*np.meshgrid(box.rlon, box.rlat)), [box.longitude, box.latitude])


def test_a_reanalysis_has_its_temperature_and_rain_along_one_time_axis(lake):
    era = {"class": "ea", "expver": "0041"}
    fields = [
        gribs.message(era | {"type": "an", "paramId": 167, "dataDate": day, "dataTime": 100 * hour})
        for day in (20200101, 20200102)
        for hour in range(0, 24, 3)
    ]
    for day, hour in [(20191231, 1800), (20200101, 600), (20200101, 1800), (20200102, 600)]:
        for end in range(3, 13, 3):
            keys = era | {"paramId": 228228, "dataDate": day, "dataTime": hour}
            keys |= {"stepRange": f"{end - 3}-{end}"}
            fields.append(gribs.message(keys, values=np.full(496, float(day % 10 + end))))
    lake.ingest(fields)
    view = lake.open_dataset(era)
    assert view["2t"].dims == view.tp.dims == ("time", "latitude", "longitude")
    point = view.sel(latitude=48.86, longitude=2.35, method="nearest")
    assert point["2t"].resample(time="1D").count().values.tolist() == [0, 8, 8]
    assert point.tp.dropna("time").values.tolist() == [4, 7, 10, 13] * 3 + [5, 8, 11, 14]


def test_a_map_fills_its_area_and_has_coasts(lake, tmp_path):
    from matplotlib.figure import Figure

    from cubelake.client.export.maps import draw_cells
    from cubelake.client.export.places import patch_of

    for name in ("reduced", "healpix", "unstructured"):
        [series] = lake.extract(request(name, step="0", area="global")).series()
        axes = Figure().add_subplot()
        pixels = draw_cells(axes, patch_of(series), series.values[0], None).get_array()
        north, east = map(np.linspace, (-90, -180), (90, 180), pixels.shape)
        assert np.abs(pixels.filled(0) - smooth(north[:, None], east)).max() < 1
    coasts = np.vstack(axes.collections[0].get_segments())
    assert np.hypot(*(coasts - [-5.6, 36.0]).T).min() < 0.1  # Gibraltar
    warm = lake.extract(
        request("reduced", area="global"), reduce={"time": "count", "period": "all", "above": 290}
    )
    assert warm.plot(tmp_path / "a.svg").read_text().count(warm.series()[0].reduced.words) == 1


@pytest.mark.parametrize("name", ["healpix", "lambert"])
@pytest.mark.parametrize("cut", [None, EUROPE, {"type": "position", "points": [[49, -1], [50, 3]]}])
def test_a_views_longitudes_can_be_replaced(lake, name, cut):
    view = lake.open_dataset(request(name), feature=cut)
    turned = view.assign_coords(longitude=(view.longitude + 180) % 360 - 180)
    assert turned.longitude.min() < 0 and turned["2t"].variable.equals(view["2t"].variable)
    assert "latitude" not in view["2t"].drop_vars("latitude").coords


def test_a_coarsened_view_gives_no_far_row_or_column(lake):
    view = lake.open_dataset(request("regular"))
    windows = {"latitude": 2, "longitude": 2, "boundary": "trim"}
    europe = view.sel(latitude=slice(35, 60), longitude=slice(0, 30))
    for own in view, view["2t"] + 0, pickle.loads(pickle.dumps(view)), europe:
        with pytest.raises(KeyError, match="nothing near -74"):
            own.coarsen(**windows).mean().isel(longitude=slice(1, None)).sel(**NEW_YORK)
        with pytest.raises(KeyError, match="nothing near -74"):
            own.coarsen(**windows).mean().coarsen(**windows).max().sel(**NEW_YORK)
    with pytest.raises(KeyError, match="nothing near -30"):
        europe.coarsen(**windows).mean().sel(latitude=-30, longitude=20, method="nearest")
    coarse = view.sel(longitude=slice(-180, 180)).coarsen(**windows).mean()
    plain = coarse.assign_coords(longitude=coarse.longitude.values, latitude=coarse.latitude.values)
    assert coarse.sel(**NEW_YORK).equals(plain.sel(**NEW_YORK)) and (coarse - plain).equals(
        0 * plain
    )
    assert abs(coarse.sel(**NEW_YORK).longitude + 74) < 3


def test_a_failed_selection_has_no_say_in_the_next(lake):
    view = lake.open_dataset(request("healpix"))["2t"]
    with pytest.raises(KeyError) as kept_alive:
        view.sel(longitude=slice(0, 10), time="1966-10-14")
    band = view.sel(latitude=slice(40, 50))
    assert kept_alive.tb and band.longitude.max() > 350


@pytest.mark.parametrize("method", ["linear", "cubic", "slinear"])
def test_interp_goes_round(lake, method):
    view = lake.open_dataset(request("regular"))["2t"].isel(time=0)
    across = view.isel(longitude=[*range(6), *range(-6, 0)])
    for own, east in [
        *((own, -74) for own in (view, view + 0, pickle.loads(pickle.dumps(view)))),
        (view[20:30, 130:150], -74),
        (view.sel(longitude=slice(-85, -65)), 286),
        (view, 359.9),
        (across, -0.7),
        (turned(view), 179.3),
    ]:
        found = own.interp(latitude=40.7, longitude=east, method=method)
        assert found.longitude == east and found == pytest.approx(smooth(40.7, east), abs=0.02)
    easts = [-74, 359.1, 0.5, 181]
    for asked in easts, xr.DataArray(easts, dims="station"):
        found = view.to_dataset().interp({"latitude": 40.7, "longitude": asked}, method)["2t"]
        assert found.longitude.values.tolist() == easts
        assert found.values == pytest.approx(smooth(40.7, np.array(easts)), abs=0.02)
    assert across.interp(latitude=40.7, longitude=100, method=method).isnull()  # as off any Dataset


def turned(view):
    return view.assign_coords(longitude=(view.longitude + 180) % 360 - 180)


def set_by_name(view):
    view = view.copy()
    for name in "latitude", "longitude":
        view[name] = view[name].dims, ((view[name].values + 180) % 360 - 180).round(2)
    return view


@pytest.mark.parametrize("name", ["regular", "healpix"])
@pytest.mark.parametrize("relabel", [turned, set_by_name, lambda v: turned(v).sortby("longitude")])
def test_assigned_labels_of_the_same_places_give_the_same_cells(lake, name, relabel):
    view = lake.open_dataset(request(name))
    north = xr.DataArray([10.2, 10.2, 88.95, -88.95, 40.7], dims="station")
    east = xr.DataArray([179.7, -0.3, 0.9, 181, 286], dims="station")
    asked = {"latitude": north, "longitude": east, "method": "nearest"}
    expected = view["2t"].sel(**asked).values
    assert (relabel(view)["2t"].sel(**asked).values == expected).all()
    assert (relabel(view["2t"]).sel(**asked).values == expected).all()


def test_labels_of_other_places_are_plain_numbers(lake):
    view = lake.open_dataset(request("regular"))["2t"]
    counted = view.assign_coords(longitude=np.arange(view.longitude.size) * 1000)
    assert counted.sel(longitude=2900, method="nearest").variable.equals(view[..., 3].variable)


def test_reindex_gives_no_far_cell(lake):
    view = lake.open_dataset(request("regular"))["2t"].isel(time=0)
    places = {"latitude": [40.7], "longitude": [-74.0, 151.2]}
    west = view.sel(longitude=slice(200, 300)).reindex(places, method="nearest")
    assert west[0, 0] == view.sel(**NEW_YORK) and west[0, 1].isnull()


def test_a_client_that_cannot_read_points_off_the_grid_is_refused_them(lake, assets, monkeypatch):
    monkeypatch.setattr("cubelake.client.net.exchange.STRAYS_HEADER", "Unknown")
    with pytest.raises(BadRequest, match=r"outside a regional grid.*Sydney.* upgrade"):
        lake.extract(request("lambert"), partial=True, feature=assets)


def test_a_reanalysis_whose_runs_overlap_keeps_its_time_axis_in_a_view(lake):
    era = {"class": "ea", "expver": "0042", "dataDate": 20200101}
    fields = [
        gribs.message(era | {"type": "an", "paramId": 167, "dataTime": 100 * hour})
        for hour in range(0, 24, 3)
    ]
    for hour in (6, 18):
        for end in range(0, 13, 3):
            keys = era | {"paramId": 228228, "dataTime": 100 * hour, "stepRange": f"0-{end}"}
            fields.append(gribs.message(keys, values=np.full(496, float(hour * end))))
    lake.ingest(fields)
    view = lake.open_dataset({"class": "ea", "expver": "0042"})
    point = view.sel(latitude=48.86, longitude=2.35, method="nearest")
    assert point["2t"].resample(time="1D").count().sum("step").values.tolist() == [8, 0]
    evening = point.tp.sel(time="2020-01-01T18").dropna("step")
    assert evening.values.tolist() == [0, 72]
    assert evening.reference_time.dt.hour.values.tolist() == [18, 6]


def test_a_minimum_in_grib1_is_labelled_as_one(lake):
    keys = {"expver": "0043", "paramId": 202, "timeRangeIndicator": 2, "P1": 0, "P2": 6}
    lake.ingest(gribs.message(keys, edition=1))
    coldest = lake.open_dataset({"expver": "0043"})["mn2t"]
    assert coldest.cell_methods == "time: minimum"


def test_a_transposed_view_gives_one_value(lake):
    view = lake.open_dataset(request("regular"))["2t"]
    assert view.T[143, 25, 1] == view.T.sel(**NEW_YORK)[1] == view[1, 25, 143]
    with pytest.raises(IndexError):
        view.T[180, 25, 1]


def test_monthly_means_by_hour_of_the_day_are_listed_as_filling_no_period(lake):
    keys = {"class": "ea", "stream": "mnth", "type": "an", "expver": "0044", "paramId": 167}
    lake.ingest(
        gribs.message(keys | {"dataDate": 20200001 + 100 * month, "dataTime": hour}, edition=1)
        for month in (1, 2, 3)
        for hour in (0, 1200)
    )
    [run] = lake.simulations(name="ea_mnth_an_0044").simulations
    assert run.parameters[0].periods == []
