"""NetCDF and Datasets: their keys, times and grids, and what is refused."""

import json
from itertools import count, islice

import numpy as np
import pyproj
import pytest
import xarray as xr

from cubelake.client.cf.grids import Grids
from cubelake.client.cf.opening import Source
from cubelake.errors import BadRequest, Conflict
from cubelake.geometry.grids.healpix import healpix_grid
from cubelake.geometry.sphere import EARTH_RADIUS, degrees_apart
from cubelake.verify.trial import Trial
from tests.calendars.runs import POINT, texts
from tests.cf.datasets import EAST, NORTH, cmip, on_cells

MODELS = (f"grid{number}" for number in count())
SPHERE = pyproj.Geod(a=EARTH_RADIUS, b=EARTH_RADIUS)


@pytest.fixture(scope="module")
def cluster(make_module_cluster):
    return make_module_cluster(nodes=1, copies=1)


@pytest.fixture(scope="module")
def lake(cluster):
    return cluster.connect()


def test_files_of_one_variable_make_whole_steps_and_a_joined_series(
    cluster, lake, run_cli, tmp_path
):
    files = {}
    for experiment, start in ("historical", "2014-12-28"), ("ssp585", "2015-01-01"):
        for name in "tas", "tasmax":
            own = cmip(name, start=start, experiment_id=experiment)
            own.coords["height"] = ((), 2.0, {"units": "m", "positive": "up"})
            own["co2"] = ("time", np.ones(4))
            (files.setdefault(name, [])).append(own[name].sel(lat=48, lon=2))
            own.to_netcdf(tmp_path / f"{name}_{experiment}.nc")
    said = run_cli("ingest", cluster, tmp_path, "--site", "kestrel").stdout
    assert "cmip6_ssp585_a-1_r1i1p1f1_day: 4 steps saved" in said
    assert f"Not saved: co2 of {tmp_path / 'tas_ssp585.nc'}: no latitude" in said
    events = islice(lake.subscribe("cmip6_ssp585_a-1_r1i1p1f1_day", after=0, timeout=30), 4)
    assert [event.key["param"] for event in events] == ["tas/tasmax"] * 4
    request = {"model": "A-1", "experiment": "historical/ssp585", "param": "tas", "date": "all"}
    joined = lake.extract(request, feature=POINT, join="experiment").to_xarray()
    expected = xr.concat(files["tas"], "time")
    assert joined.time.values.tolist() == expected.time.values.tolist()
    assert np.array_equal(joined.tas.values.ravel(), expected)
    assert joined.tas.attrs.items() >= (expected.attrs | {"levelist": "2"}).items()
    again = json.loads(run_cli("ingest", cluster, tmp_path, "--site", "kestrel", "--json").stdout)
    assert {step["status"] for step in again["steps"]} == {"replayed"}


def test_a_running_model_puts_arrays_in_its_steps(lake):
    means = cmip(model="live", calendar="360_day", start="2000-02-29")
    for day in range(2):
        mean = means.isel(time=day)
        instant = mean.tas.drop_attrs(deep=False).assign_coords(time=mean.time_bnds[0].item())
        with lake.step(stream="live", set={"model": "live"}) as step:
            step.put(mean)
            step.put(instant.rename("PS"))
        assert step.receipt.fields == 2
    request = {"model": "live", "param": "tas/PS", "date": "20000230"}
    found = {one.name: texts(one.times) for one in lake.extract(request, feature=POINT).series()}
    assert found == {"PS": ["2000-02-30T00:00:00"], "tas": ["2000-02-30T12:00:00"]}


def test_members_levels_and_other_dimensions_become_keys(lake):
    one = cmip(periods=1).tas.drop_attrs(deep=False)
    many = one.expand_dims(member=["Run A", "b/2"], z=np.float32([10.1, 500]), type=[b"grass"])
    many.z.attrs = {"units": "centimeters", "positive": "down"}
    lake.ingest(many, set={"model": "many"})
    names = "realization", "levtype", "levelist", "dim_type"
    assert lake.keys({"model": "many"}).values_of(names) == {
        (member, "dp", level, "grass") for member in ("run_a", "b_2") for level in ("0.101", "5")
    }


def test_a_forecast_has_runs_and_steps(lake):
    starts = np.array(["2030-01-01T00", "2030-01-01T12"], "M8[ns]")
    forecast = cmip().tas[0].drop_vars("time").drop_attrs(deep=False)
    forecast = forecast.expand_dims(init=starts, lead=np.array([0, 90], "m8[m]").astype("m8[ns]"))
    with pytest.raises(BadRequest, match="nothing says what lead counts from"):
        lake.ingest(forecast, set={"model": "fc"})
    forecast.init.attrs["standard_name"] = "forecast_reference_time"
    forecast.lead.attrs["standard_name"] = "forecast_period"
    lake.ingest(forecast, set={"model": "fc"})
    [key] = lake.keys({"model": "fc", "valid": "2030-01-01T13:30"})
    assert (key["time"], key["step"]) == ("1200", "90m")


@pytest.mark.parametrize(
    ("model", "has_bounds", "stamp", "given"),
    [
        ("ends", True, 1, {}),
        ("kept", True, 1, {"timespan": "1mo"}),
        ("usual", False, None, {}),
        ("starts", False, 0, {"timespan": "1mo"}),
        ("told", False, 1, {"timespan": "1mo", "timeoffset": "end"}),
    ],
)
def test_a_mean_is_chosen_by_its_period_and_keeps_its_time(lake, model, has_bounds, stamp, given):
    whole = cmip(model=model, freq="MS", frequency="mon")
    if stamp is not None:
        whole["time"] = whole.time.copy(data=whole.time_bnds.values[:, stamp])
    lake.ingest(whole if has_bounds else whole.drop_vars("time_bnds"), set=given)
    got = lake.extract({"model": model, "year": 2000, "month": 2}, feature=POINT).to_xarray()
    assert got.tas.item() == whole.tas[1, 1, 2]
    assert got.time.item() == whole.time[1].item()
    assert got.time_bounds.values.tolist() == whole.time_bnds.values[1:2].tolist()


def cells_of(lake, dataset, **options):
    """Each cell's latitude and longitude in the Dataset's order, and the request for them all."""
    request = {"model": next(MODELS)}
    lake.ingest(dataset, set=request, **options)
    request["area"] = "global"
    [series] = lake.extract(request, partial=True).series()
    order = series.values[0].argsort()
    assert np.array_equal(series.values[0, order], dataset.v.values.ravel())
    return series.key["gridspec"], series.latitude[order], series.longitude[order], request


def area_sum(lake, request):
    return lake.extract(request, partial=True, reduce="area-sum").series()[0].values.item()


GAUSSIAN = np.degrees(np.arcsin(np.polynomial.legendre.leggauss(64)[0]))


@pytest.mark.parametrize(
    ("kind", "latitudes", "longitudes"),
    [
        ("ll-0p1", np.float32([1.3, 1.2, 1.1]), np.float32([359.9, 0, 0.1])),
        ("f32", GAUSSIAN[::-1], np.arange(128) * 360 / 128),
        ("f32-", GAUSSIAN[40:46], np.arange(-3.0, 3)),
        ("unstructured", [0.0, 1, 5], [0.0, 1]),
        ("unstructured", [0.0, 1], [3.0, 2, 1]),
    ],
)
def test_a_rectangle_keeps_its_coordinates(lake, kind, latitudes, longitudes):
    dataset = on_cells({"x": ("x", longitudes, EAST), "y": ("y", latitudes, NORTH)})
    name, north, east, _ = cells_of(lake, dataset)
    expected = (own.ravel() for own in np.meshgrid(latitudes, longitudes))
    assert name.startswith(kind)
    assert degrees_apart(north, east, *expected).max() < 2e-5


@pytest.mark.parametrize("order", ["nested", "ring"])
def test_healpix_is_known_by_its_mapping_or_by_its_coordinates(lake, order):
    cells = healpix_grid(2, order).at(np.arange(48))
    mapping = {"grid_mapping_name": "healpix", "healpix_nside": 2, "healpix_order": order[:4]}
    mapped = on_cells({"cell": np.arange(48), "crs": ((), 0, mapping)}, grid_mapping="crs")
    radians = {"clat": cells.latitude, "clon": cells.longitude}
    placed = on_cells({k: ("cell", np.radians(v), {"units": "radian"}) for k, v in radians.items()})
    assert cells_of(lake, mapped)[0] == cells_of(lake, placed)[0] == f"h2-{order}"


ROTATED = {"grid_north_pole_latitude": 39.25, "grid_north_pole_longitude": -162.0}
LAMBERT = {"latitude_of_projection_origin": 52.0, "longitude_of_projection_origin": 10.0}


@pytest.mark.parametrize(
    ("kind", "mapping", "units", "centre"),
    [
        (
            "rotated-ll",
            ROTATED | {"grid_mapping_name": "rotated_latitude_longitude"},
            "degrees",
            (50.75, 18),
        ),
        (
            "unstructured",
            LAMBERT | {"grid_mapping_name": "lambert_azimuthal_equal_area"},
            "km",
            (52, 10),
        ),
    ],
)
def test_a_grid_mapping_places_the_cells(lake, kind, mapping, units, centre):
    axes = {axis: (axis, [-2.0, 0, 2], {"axis": axis, "units": units}) for axis in "YX"}
    crs = {"crs": ((), 0, mapping | {"earth_radius": EARTH_RADIUS})}
    name, north, east, request = cells_of(lake, on_cells(axes | crs, grid_mapping="crs"))
    side = 2000 if units == "km" else np.radians(2) * EARTH_RADIUS
    assert name.startswith(kind)
    assert (north[4], east[4]) == pytest.approx(centre)
    assert SPHERE.inv(east[4], north[4], east[7], north[7])[::2] == pytest.approx(
        (0, side), abs=0.1
    )
    assert area_sum(lake, request) == pytest.approx(sum(range(9)) * side**2, rel=1e-3)


def curvilinear(shift):
    """Also returns its cells' corners, and their areas by pyproj."""
    row, column = np.mgrid[:3, :4].astype(float)

    def at(up, along):
        return 60 + row + up + (column + along) / 5, shift + 2 * (column + along) - (row + up) / 3

    corners = np.stack([at(a / 2, b / 2) for a, b in ((-1, -1), (-1, 1), (1, 1), (1, -1))], -1)
    rings = zip(corners[1].reshape(-1, 4), corners[0].reshape(-1, 4), strict=True)
    areas = np.array([SPHERE.polygon_area_perimeter(*ring)[0] for ring in rings])
    north, east = at(0, 0)
    places = {"a": (("j", "i"), north, NORTH), "b": (("j", "i"), east, EAST)}
    return on_cells(places), corners, areas


def test_areas_come_from_corners(lake):
    dataset, corners, areas = curvilinear(-3)
    for name, own in zip("ab", corners, strict=True):
        dataset[name].attrs["bounds"] = f"{name}_corners"
        dataset[f"{name}_corners"] = (("j", "i", "corner"), own)
    assert area_sum(lake, cells_of(lake, dataset)[-1]) == pytest.approx(areas @ np.arange(12))


def test_a_file_gives_areas_or_coordinates(lake, tmp_path):
    dataset, _, areas = curvilinear(20)
    about = {"standard_name": "cell_area", "units": "km2"}
    file = dataset.drop_vars(["v", "time"]).rename(a="lat", b="lon")
    file.assign(areacello=(("j", "i"), areas.reshape(3, 4) / 1e6, about)).to_netcdf(
        tmp_path / "a.nc"
    )
    with pytest.raises(BadRequest, match="no cell areas"):
        area_sum(lake, cells_of(lake, dataset)[-1])
    with pytest.raises(Conflict, match="--replace-grid"):
        cells_of(lake, dataset, grid=tmp_path / "a.nc")
    for own, options in [
        (dataset, {"grid": tmp_path / "a.nc", "replace_grid": True}),
        (dataset, {}),
        (dataset.drop_vars(["a", "b"]), {"grid": tmp_path / "a.nc"}),
    ]:
        request = cells_of(lake, own, **options)[-1]
        assert area_sum(lake, request) == pytest.approx(areas @ np.arange(12))
    with pytest.raises(BadRequest, match="no areas or bounds for the cells"):
        cells_of(lake, curvilinear(21)[0], grid=tmp_path / "a.nc")


def test_runs_on_the_same_coordinates_keep_their_own_areas(lake):
    dataset, _, areas = curvilinear(40)
    dataset.v.attrs["cell_measures"] = "area: area"
    for own in np.where(np.arange(12) < 6, areas, np.nan), areas:
        with_own = dataset.assign_coords(area=(("j", "i"), own.reshape(3, 4), {"units": "m2"}))
        request = cells_of(lake, with_own)[-1]
        assert area_sum(lake, request) == pytest.approx(np.nansum(own * np.arange(12)))


def on_a_plane(mapping, x, y, units):
    axes = {"y": y, "x": x}
    about = {name: {"standard_name": f"projection_{name}_coordinate"} for name in axes}
    places = {name: (name, [own], about[name] | {"units": units}) for name, own in axes.items()}
    return Source(on_cells(places, grid_mapping="crs").assign(crs=((), 0, mapping)))


@pytest.mark.parametrize(
    ("code", "place", "metres"),
    [(27572, (3, 48), 1), (31281, (10, 47), 1), (2263, (-74, 40.7), 1200 / 3937)],
)
def test_a_projection_may_count_in_grads_from_ferro_or_in_feet(code, place, metres):
    x, y = pyproj.Transformer.from_crs(4326, code, always_xy=True).transform(*place)
    source = on_a_plane(pyproj.CRS(code).to_cf(), x * metres, y * metres, "m")
    north, east, *_ = Grids(source, None).of("v").columns
    assert degrees_apart(north, east, *np.array([place]).T[::-1]) < 1e-5


@pytest.mark.parametrize(("units", "cause"), [("km", "in metres or in km"), ("", "x has no units")])
def test_a_projection_whose_lengths_are_in_doubt_is_refused(units, cause):
    mapping = pyproj.CRS(3035).to_cf() | {"false_easting": 4321.0, "false_northing": 3210.0}
    del mapping["crs_wkt"]
    with pytest.raises(BadRequest, match=cause):
        Grids(on_a_plane(mapping, 4300.0, 3000.0, units), None).of("v")


def with_time(dataset, **about):
    return dataset.drop_vars("time_bnds").assign_coords(time=("time", [0, 1, 2, 3], about))


@pytest.mark.parametrize(
    ("spoil", "cause"),
    [
        (lambda own: own.drop_attrs(deep=False), "--set model=NAME"),
        (lambda own: own.drop_vars("lat"), "--grid FILE"),
        (lambda own: own.drop_vars("time_bnds"), "--set timespan=24h"),
        (lambda own: own.assign_attrs(frequency="mon"), "too short for 'mon'"),
        (lambda own: own.isel(time=[0, 0]), "a time occurs twice"),
        (lambda own: with_time(own, units="day as %Y%m%d"), "time has no units such as"),
        (lambda own: with_time(own, units="days since 1-1-1", calendar="none"), "calendar 'none'"),
        (lambda own: with_time(own, units="days since 1-1-1", climatology="c"), "a climatology"),
        (
            lambda own: own.assign_coords(lat=own.lat.where(own.lat > 46)),
            "latitude or longitude is missing",
        ),
    ],
)
def test_a_refusal_names_the_file_and_the_cause_and_saves_nothing(lake, tmp_path, spoil, cause):
    cmip(model="refused").to_netcdf(tmp_path / "a.nc")
    spoil(cmip("pr", "refused")).to_netcdf(tmp_path / "b.nc")
    with pytest.raises(BadRequest, match=f"b.nc: .*{cause}"):
        lake.ingest(tmp_path)
    assert not lake.simulations("refused").simulations


@pytest.mark.parametrize(
    "form", ["NETCDF3_CLASSIC", "NETCDF3_64BIT", "NETCDF3_64BIT_DATA", "NETCDF4"]
)
def test_a_file_that_lacks_its_last_value_is_refused(lake, tmp_path, form):
    cmip(model=form, comment="Größe").to_netcdf(tmp_path / "a.nc", format=form, engine="netcdf4")
    whole = (tmp_path / "a.nc").read_bytes()
    (tmp_path / "b.nc").write_bytes(whole[:-4])
    with pytest.raises(BadRequest, match=r"b.nc: .*(cut short|HDF error)"):
        lake.ingest(tmp_path / "b.nc")
    assert lake.ingest(whole).fields == 4


def test_verify_compares_with_xarray(cluster, lake, run_cli, tmp_path, monkeypatch):
    cmip().transpose("lon", ...).to_netcdf(tmp_path / "a.nc")
    cmip(calendar="360_day").drop_attrs(deep=False).to_zarr(tmp_path / "b.zarr", zarr_format=2)
    said = run_cli("verify", cluster, tmp_path).stdout
    assert "2 files, 8 fields" in said
    assert "agree with xarray bit for bit" in said
    read = Source.read
    monkeypatch.setattr(Source, "read", lambda *given: np.roll(read(*given), 1, axis=1))
    assert (
        "tas differs from xarray's"
        in Trial(lake, tmp_path / "a.nc", "late", {}).run("kestrel").failure
    )
