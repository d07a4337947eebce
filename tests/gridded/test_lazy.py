"""The lazy view, with the real xarray, Dask and xclim."""

import pickle

import eccodes
import numpy as np
import pytest
import xarray as xr

import cubelake
from cubelake import grib
from cubelake.client.lazy.fields import LazySource
from cubelake.grib.synthetic import climate_field
from tests import gribs
from tests.frontends import holdings as ensemble
from tests.gridded.holdings import BOX, DAYS, EVERY, daily, field, request, smooth

ICON = {"class": "d1", "model": "icon"}
PARIS = {"latitude": 48.86, "longitude": 2.35, "method": "nearest"}
POINT = {"type": "timeseries", "points": [[48.86, 2.35]]}


@pytest.fixture(scope="module", autouse=True)
def two_years(lake):
    for site, days in (("kestrel", range(400)), ("orca", range(400, 730))):
        lake.ingest([daily("icon", p, day) for day in days for p in ("2t", "msl")], site=site)
    lake.ingest([daily("ifs-nemo", "2t", day) for day in range(5, 10)])


@pytest.fixture
def answers(monkeypatch):
    """The number of values in each answer that the view asks for."""
    sizes, extract = [], LazySource.extract

    def counting(*arguments):
        result = extract(*arguments)
        sizes.append(sum(each.values.size for each in result.series()))
        return result

    monkeypatch.setattr(LazySource, "extract", counting)
    return sizes


def paris(lake):
    return (
        lake.extract(ICON | {"param": "2t", "date": "all"}, feature=POINT).series()[0].values[:, 0]
    )


def test_a_selection_is_one_small_request(lake, answers):
    view = lake.open_dataset(ICON)
    assert dict(view["2t"].sizes) == {"time": 730, "cell": 768} and "2t" in repr(view)
    series = view["2t"].sel(**PARIS)
    assert answers == []
    assert series.values.tobytes() == paris(lake).tobytes()
    assert np.array_equal(view.msl.sel(time="1991-03-01"), grib.decode(daily("icon", "msl", 424)))
    odd = view["2t"].isel(time=[700, 3, 3], cell=slice(9, 2, -3))
    assert np.array_equal(odd, [grib.decode(daily("icon", "2t", d))[9:2:-3] for d in (700, 3, 3)])
    box = view["2t"].sel(latitude=slice(30, 60), longitude=slice(-20, 20), time="1990-02")
    [same] = lake.extract(ICON | {"param": "2t", "date": "all", "area": "60/-20/30/20"}).series()
    assert np.array_equal(box, same.values[31:59]) and np.array_equal(box.latitude, same.latitude)
    assert view["2t"].isel(time=slice(0)).values.shape == (0, 768)
    assert answers == [730, 768, 6, box.size]


@pytest.mark.parametrize("chunks", [None, {"time": 365}])
def test_a_place_that_is_selected_twice_has_its_values_twice(lake, chunks):
    view = lake.open_dataset(ICON, chunks=chunks)["2t"]
    hours = ["1990-01-04T00", "1990-01-04T06", "1990-01-05T00"]
    twice = view.sel(time=hours, method="nearest").isel(cell=[7, 7, 9])
    assert np.array_equal(
        twice, [grib.decode(daily("icon", "2t", day))[[7, 7, 9]] for day in (3, 3, 4)]
    )


@pytest.mark.parametrize("cell", [768, [0, 768]])
def test_a_place_past_the_end_is_an_error(lake, cell):
    with pytest.raises(IndexError):
        lake.open_dataset(ICON)["2t"].isel(time=0, cell=cell).load()


@pytest.mark.parametrize("name", EVERY)
def test_every_kind_of_grid_reads_whole_by_point_and_within_a_feature(lake, name):
    view, stored = lake.open_dataset(request(name))["2t"], grib.decode(field(name, step=6))
    point = view.sel(**PARIS)
    assert np.array_equal(
        point, lake.extract(request(name), feature=POINT).series()[0].values[:, 0]
    )
    assert np.array_equal(view[1], stored[view.cell_index.values])
    assert not view[:, :0].load().size
    for more in (BOX, BOX | {"grid": "1/1"}):
        eager = lake.extract(request(name) | more).to_xarray()["2t"]
        xr.testing.assert_equal(
            lake.open_dataset(request(name) | more)["2t"].variable.to_base_variable(),
            eager.variable,
        )
        corner = dict.fromkeys(eager.dims[1:], slice(1, 3))
        part = lake.open_dataset(request(name) | more)["2t"].isel(corner)
        np.testing.assert_allclose(part, eager.isel(corner), rtol=1e-12)


def test_many_cells_are_asked_for_as_a_box(lake, answers, monkeypatch):
    monkeypatch.setattr("cubelake.client.lazy.ground.MOST_POINTS", 10)
    part = lake.open_dataset(request("regular"))["2t"][0, 10:20, [0, 1, 178, 179]]
    stored = grib.decode(field("regular")).reshape(91, 180)
    assert np.array_equal(part, stored[10:20, [0, 1, 178, 179]]) and answers == [40]


def test_members_levels_and_models_are_dimensions(lake, answers):
    sizes = ensemble.STEPS, ensemble.LEVELS, ensemble.MEMBERS
    lake.ingest([ensemble.forecast(s, z, n) for s in sizes[0] for z in sizes[1] for n in sizes[2]])
    view = lake.open_dataset({"stream": "enfo"}).t
    profile = view.sel(number=2, latitude=50, longitude=10).isel(time=1)
    expected = [grib.decode(ensemble.forecast(6, z, 2))[4 * 36 + 1] for z in ensemble.LEVELS]
    assert np.array_equal(profile, expected, equal_nan=True) and answers == [3]
    with pytest.raises(cubelake.BadRequest, match="h4-nested"):
        lake.open_dataset({"class": "d1", "expver": 1, "param": "2t"})
    both = lake.open_dataset({"class": "d1", "expver": 1, "param": "2t"}, feature=POINT)["2t"]
    assert both.count("time").values.tolist() == [[730], [5]]


@pytest.mark.parametrize("scheduler", ["threads", "processes"])
def test_dask_computes_a_pickled_view(lake, scheduler):
    view = pickle.loads(pickle.dumps(lake.open_dataset(ICON, chunks={"time": 365})))
    yearly = view["2t"].sel(**PARIS).resample(time="YS").max()
    got = yearly.compute(scheduler=scheduler, num_workers=2)
    assert got.values.tolist() == paris(lake).reshape(2, 365).max(axis=1).tolist()


def test_a_point_of_a_chunked_view_is_one_request(lake, answers):
    view = lake.open_dataset(ICON, chunks={"time": 365})
    point = view["2t"].sel(**PARIS)
    assert point.chunks == ((365, 365),)
    for read in (
        point.values,
        point.compute(),
        view.sel(time=slice("1990", None)).sel(**PARIS)["2t"],
    ):
        assert np.array_equal(read, paris(lake))
    assert point.sel(time="1990").max().compute() and answers == [730, 730, 730, 365]


@pytest.mark.parametrize("most", [1 << 22, 100])
def test_selections_of_a_chunked_view_read_only_their_values(lake, answers, monkeypatch, most):
    monkeypatch.setattr("cubelake.client.lazy.chunked.ONE_REQUEST", most)
    view = lake.open_dataset(ICON, chunks={"time": 365})["2t"].reset_coords(drop=True)
    by_dask = view.copy(data=view.data + 0).persist()
    pairs = {"time": xr.DataArray([3, 700], dims="at"), "cell": xr.DataArray([9, 2], dims="at")}
    for taken in (
        {"cell": [700, 3, 90]},
        {"cell": xr.DataArray([5, 600], dims="city"), "time": slice(300, 500)},
        {"cell": slice(20, 5, -4), "time": slice(None, None, 3)},
        pairs,
    ):
        answers.clear()
        got, expected = view.isel(taken), by_dask.isel(taken)
        assert got.chunks == expected.chunks
        xr.testing.assert_identical(got.compute(), expected.compute())
        assert sum(answers) == (4 if taken is pairs else got.size)
        assert len(answers) == 1 or got.size > most


def test_stations_of_a_chunked_view_are_one_request_for_their_cells(lake, answers):
    view = lake.open_dataset(request("healpix"), chunks={"time": 1})["2t"]
    stations = view.sel(latitude=[48.86, 48], longitude=[2.35, 9], method="nearest")
    expected = [grib.decode(field("healpix", step=step))[stations.cell_index] for step in (0, 6)]
    assert np.array_equal(stations, expected) and answers == [4]


def test_a_chunked_view_that_was_assigned_to_keeps_the_change(lake):
    view = lake.open_dataset(ICON, chunks={"time": 365})["2t"]
    view[5] = 0
    assert np.array_equal(view.sel(**PARIS), np.where(np.arange(730) == 5, 0, paris(lake)))


def test_xclim_takes_it_as_it_is(lake):
    import xclim

    tas = lake.open_dataset(ICON, chunks={"time": 365})["2t"]
    with xclim.set_options(cf_compliance="log"):
        days = xclim.atmos.heating_degree_days(tas, thresh="290 K").sel(**PARIS)
    expected = (290 - paris(lake)).clip(0).reshape(2, 365).sum(axis=1)
    assert days.heating_degree_days.values == pytest.approx(expected)


def test_the_engine_opens_a_url_and_a_simulation_by_name(cluster, lake):
    [simulation] = lake.simulations("icon").simulations
    options = {"engine": "cubelake", "selector": simulation.name, "token": cluster.token}
    view = xr.open_dataset(cluster.url(), drop_variables="msl", **options)
    assert list(view) == ["2t"] and np.array_equal(view["2t"].sel(**PARIS), paris(lake))


def test_runs_months_and_joined_experiments_read_as_they_extract(lake):
    runs = [
        {"expver": "0030", "dataDate": day, "step": step}
        for day in (20200101, 20200103)
        for step in (0, 6, 24)
    ]
    lake.ingest([gribs.message(keys, grid="global_ll", seed=n) for n, keys in enumerate(runs)])
    months = [DAYS[day] for day in (0, 31, 59)]
    keys = {"stream": "clmn", "expver": "0031"}
    lake.ingest([climate_field("ifs-fesom", "avg_2t", m, nside=4, keys=keys) for m in months])
    for day, more in enumerate([{"activity": "baseline", "experiment": "hist"}] * 2 + [{}] * 2):
        keys = {"expver": "0032"} | more
        lake.ingest(climate_field("ifs-fesom", "2t", DAYS[day], nside=4, keys=keys))
    joined = {"experiment": "hist/ssp3-7.0", "join": "experiment"}
    for selector in (
        {"expver": "0030", "date": "all", "step": "all"},
        {"expver": "0031", "year": "all", "month": "all"},
        {"expver": "0032", "date": "all"} | joined,
    ):
        [eager] = lake.extract(selector | {"area": "global"}).to_xarray().values()
        [view] = lake.open_dataset(selector).values()
        for part in ({}, {eager.dims[0]: -1}, dict.fromkeys(eager.dims, slice(1, None))):
            xr.testing.assert_equal(
                view.isel(part).variable.to_base_variable(), eager.isel(part).variable
            )


def test_a_view_stays_on_its_snapshot(lake):
    def fields(seed, days):
        return [climate_field("ifs-fesom", "msl", DAYS[d], nside=4, seed=seed) for d in days]

    def views():
        selector = {"model": "ifs-fesom", "expver": 1}
        by_engine = xr.open_dataset(lake, engine="cubelake", selector=selector, chunks={})
        return lake.open_dataset(selector, chunks={}), by_engine

    lake.ingest(fields(1, range(3)))
    before, earlier = views()
    lake.ingest(fields(2, range(3)), attempt=1)
    after, later = views()
    old, new = (np.array(list(map(grib.decode, fields(seed, range(3))))) for seed in (1, 2))
    assert np.array_equal(after.msl - before.msl, new - old) and (new != old).any()
    assert np.array_equal(later.msl - earlier.msl, new - old)
    again = lake.open_dataset({"model": "ifs-fesom", "expver": 1}, as_of=before.attrs["snapshot"])
    assert np.array_equal(again.msl, old)


def test_a_site_that_is_gone_is_an_error_and_never_nan(cluster, lake):
    view = lake.open_dataset(ICON)["2t"].sel(**PARIS)
    cluster.kill("orca-gateway-1")
    try:
        with pytest.raises(cubelake.Incomplete, match="orca"):
            view.load()
        assert view.sel(time="1990").notnull().all()
    finally:
        cluster.start("orca-gateway-1")


@pytest.mark.parametrize("chunks", [None, {"time": 1}])
def test_stations_on_a_regular_grid_are_asked_for_as_they_are_listed(lake, answers, chunks):
    view = lake.open_dataset(request("regular"), chunks=chunks)["2t"]
    whole = view.copy().compute()
    rows, columns = (xr.DataArray(own, dims="station") for own in ([5, -1, 2, 5], [7, 0, 3, 7]))
    for earlier in ({}, {"longitude": slice(20, 2, -2), "latitude": [9, 1, 4, 3, 3, 8]}):
        answers.clear()
        got = view.isel(earlier).isel(latitude=rows, longitude=columns, time=slice(1, None))
        assert answers == []
        same = whole.isel(earlier).isel(latitude=rows, longitude=columns, time=slice(1, None))
        xr.testing.assert_identical(got.compute(), same)
        assert answers == [4]
        assert np.array_equal(got.isel(station=[3, 1], time=0), same.isel(station=[3, 1], time=0))


@pytest.mark.parametrize("chunks", [None, {"time": 100}])
@pytest.mark.parametrize("statistic", ["mean", "min", "max"])
def test_a_statistic_over_time_is_taken_by_the_lake(lake, answers, chunks, statistic):
    view = lake.open_dataset(ICON, chunks=chunks)
    whole = view.copy(deep=True).compute()
    for taken, size in [({}, 768), ({"time": slice(30, 700, 3), "cell": [9, 700, 4]}, 3)]:
        answers.clear()
        got, same = (getattr(own.isel(taken), statistic)("time") for own in (view, whole))
        xr.testing.assert_allclose(got.compute(), same, rtol=1e-14)
        assert got["2t"].attrs == same["2t"].attrs
        assert answers == [size, size]
    uneven = {"time": [0, 1, 2, 300, 729]}
    got, same = (getattr(own["2t"].isel(uneven), statistic)("time") for own in (view, whole))
    xr.testing.assert_allclose(got.compute(), same, rtol=1e-14)


@pytest.mark.parametrize(
    "keys",
    [
        {"shortName": "2t", "bitmapPresent": 1},
        {"shortName": "mwd"},  # The lake's mean of directions goes round the circle.
        {"shortName": "tp", "stepType": "accum"},  # The lake subtracts running totals.
    ],
    ids=lambda keys: keys["shortName"],
)
def test_a_views_mean_is_always_the_one_that_xarray_takes(lake, keys):
    rng, run = np.random.default_rng(0), {"date": 20400101, "param": keys["shortName"]}
    for step in (6, 12, 18):
        handle = eccodes.codes_grib_new_from_samples("regular_ll_sfc_grib2")
        period = {"stepRange": f"0-{step}"} if "stepType" in keys else {"step": step}
        for name, value in (keys | {"dataDate": run["date"]} | period).items():
            eccodes.codes_set(handle, name, value)
        values = rng.uniform(0, 100, eccodes.codes_get_size(handle, "values")) + 12 * step
        values[rng.random(len(values)) < 0.4 * keys.get("bitmapPresent", 0)] = 9999
        eccodes.codes_set_values(handle, values)
        lake.ingest(eccodes.codes_get_message(handle), stream=keys["shortName"])
        eccodes.codes_release(handle)
    (view,) = lake.open_dataset(run).data_vars.values()
    whole = view.copy(deep=True).compute()
    xr.testing.assert_allclose(view.mean(view.dims[0]), whole.mean(view.dims[0]), rtol=1e-14)


def test_many_scattered_stations_are_asked_for_as_points(lake, monkeypatch):
    monkeypatch.setattr("cubelake.client.lazy.ground.MOST_POINTS", 100)
    view, extract, asked = lake.open_dataset(request("healpix"))["2t"], lake.extract, []
    monkeypatch.setattr(lake, "extract", lambda query: asked.append(query) or extract(query))
    for cells, key in (slice(0, None, 40), "feature"), (slice(0, 256), "area"):
        some = view.isel(cell=cells)
        assert some.values[0] == pytest.approx(smooth(some.latitude, some.longitude).values)
        assert key in asked[-1].request


@pytest.mark.parametrize("chunks", [None, {"time": 100}])
def test_backward_slices_take_what_they_take_of_an_array(lake, chunks):
    view = lake.open_dataset(ICON, chunks=chunks)["2t"].isel(time=slice(6), cell=slice(4)).variable
    whole = view.copy(deep=True).values
    backward = [slice(-9, None, -1), slice(2, 4, -1), slice(9, -9, -2), slice(1, None, -2)]
    for first in backward:
        for second in (slice(None), slice(None, -1), *backward):
            assert np.array_equal(view[first][second].values, whole[first][second])
    assert view[2, 3].isel({}).values == whole[2, 3]
