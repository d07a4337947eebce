"""A file's corners, mappings and axes are checked against each other."""

import numpy as np
import pyproj
import pytest
import xarray as xr

from cubelake.client.cf.grids import Grids
from cubelake.client.cf.opening import opened
from cubelake.errors import BadRequest
from cubelake.geometry.grids.healpix import healpix_grid
from cubelake.geometry.sphere import EARTH_RADIUS
from tests.cf.datasets import EAST, NORTH, on_cells
from tests.cf.reading import read

EARTH = 4 * np.pi * EARTH_RADIUS**2


@pytest.fixture(scope="module")
def lake(make_module_cluster):
    return make_module_cluster(sites=["orca"], gateways=1, nodes=1, copies=1).connect()


def grid_of(data):
    with opened(data) as source:
        return Grids(source, None).of("v")


def cornered(north=(-75, 76), east=(2.5, 360), step=(5, 5), change=lambda lat, lon: None):
    lat, lon = np.meshgrid(np.arange(*north, step[0]), np.arange(*east, step[1]), indexing="ij")
    lon = lon + lat / 100
    corner_lat = lat[..., None] + np.array([-0.5, -0.5, 0.5, 0.5]) * step[0]
    corner_lon = lon[..., None] + np.array([-0.5, 0.5, 0.5, -0.5]) * step[1]
    change(corner_lat, corner_lon)
    centres = {"lat": (lat, NORTH | {"bounds": "lats"}), "lon": (lon, EAST | {"bounds": "lons"})}
    corners = {"lats": corner_lat, "lons": corner_lon}
    return on_cells({name: (("j", "i"), *own) for name, own in centres.items()}).assign(
        {name: (("j", "i", "corner"), own) for name, own in corners.items()}
    )


def on_the_meridian(lat, lon):
    lon[:, 35, 1:3] = lon[:, 36, ::3] = 0


def one_at_zero(lat, lon):
    lat[3, 4, 2] = lon[3, 4, 2] = 0


def in_radians(lat, lon):
    lat[:], lon[:] = np.radians(lat), np.radians(lon)


def crossed(lat, lon):
    lon[..., 2:] = lon[..., [3, 2]]


@pytest.mark.parametrize("change", [on_the_meridian, one_at_zero, in_radians, crossed])
@pytest.mark.parametrize(
    "extent", [{"north": (20, 76)}, {"north": (40, 50), "east": (20, 50), "step": (1, 0.5)}]
)
def test_false_corners_give_no_false_areas(change, extent, caplog):
    sound = grid_of(cornered(**extent)).columns[2]
    assert not caplog.text
    np.testing.assert_allclose(grid_of(cornered(**extent, change=change)).columns[2], sound, 0.05)
    assert ("far from those cells" in caplog.text) == (change is not crossed)


def test_false_corners_of_a_list_of_cells_are_refused():
    flat = cornered(change=on_the_meridian).stack(cell=("j", "i"), create_index=False)
    with pytest.raises(BadRequest, match="bounds of lat and lon put corners of 62 cells far"):
        read(flat)


def test_bounds_in_another_order_than_their_axis_are_refused():
    edges, east = np.array([-90.0, -30, -10, 10, 40, 90]), np.arange(0.0, 360, 90)
    north = "lat", [-70.0, -25, 0, 35, 70], NORTH | {"bounds": "lats"}
    data = on_cells({"lat": north, "lon": ("lon", east, EAST | {"bounds": "lons"})})
    data["lons"] = ("lon", "ends"), np.c_[east - 45, east + 45] % 360
    data["lats"] = ("lat", "ends"), np.c_[edges[:-1], edges[1:]]
    assert grid_of(data).columns[2].sum() == pytest.approx(EARTH)
    with pytest.raises(BadRequest, match="far outside their own bounds"):
        read(data.assign(lats=data.lats.variable[::-1]))


def with_areas(total, **extent):
    data = cornered(**extent).drop_vars(["lats", "lons"])
    data.v.attrs["cell_measures"] = "area: area"
    weights = np.cos(np.radians(data.lat.values))
    about = {"units": "m2", "standard_name": "cell_area"}
    return data.assign(area=(("j", "i"), weights * total / weights.sum(), about))


def test_areas_of_three_earths_give_no_mean_until_they_are_replaced(lake, tmp_path):
    for name, earths in ("false.nc", 3), ("a.nc", 0.9):
        data = with_areas(earths * EARTH, east=(1.0, 360))
        data.drop_vars(["v", "time"]).to_netcdf(tmp_path / name)
    data, request = data.drop_vars("area"), {"model": "three", "area": "global"}
    data.v[:] = 1
    lake.ingest(data, set={"model": "three"}, grid=tmp_path / "false.nc")
    with pytest.raises(BadRequest, match="add up to 3 Earths"):
        lake.extract(request, reduce="area-sum")
    lake.ingest(data, set={"model": "three"}, grid=tmp_path / "a.nc", replace_grid=True)
    [got] = lake.extract(request, reduce="area-sum").series()
    assert got.values.item() == pytest.approx(0.9 * EARTH)


@pytest.mark.parametrize("factor", [1e-6, 1e4])
def test_areas_in_other_units_than_they_state_are_refused(factor):
    with pytest.raises(
        BadRequest, match=r"area gives the cells .* times the area that their spacing"
    ):
        read(with_areas(factor * EARTH))


def test_a_global_ocean_has_a_mean_though_it_ends_at_the_coast(lake):
    lake.ingest(data := with_areas(0.9 * EARTH), set={"model": "ocean"})
    [got] = lake.extract(
        {"model": "ocean", "param": "v", "area": "global"}, reduce="area-mean"
    ).series()
    assert got.values.item() == pytest.approx(np.average(data.v, weights=data.area))
    with pytest.raises(BadRequest, match="holds no cell centre"):
        lake.extract({"model": "ocean", "param": "v", "area": "-85/0/-90/360"}, reduce="area-mean")


@pytest.mark.parametrize(("units", "factor"), [("", 1e-3), ("km", 1), ("m", 2)])
def test_a_mapping_that_misses_the_coordinates_gives_no_areas(units, factor):
    mapping = {"grid_mapping_name": "lambert_conformal_conic", "standard_parallel": 50.0}
    mapping |= {"longitude_of_central_meridian": 10.0, "latitude_of_projection_origin": 50.0}
    metres = np.arange(-5, 6) * 20e3
    to_degrees = pyproj.Transformer.from_crs(pyproj.CRS.from_cf(mapping), 4326, always_xy=True)
    lon, lat = to_degrees.transform(*np.meshgrid(metres, metres))
    axes = {own: (own, metres * factor, {"axis": own.upper(), "units": units}) for own in "yx"}
    places = {"lat": (("y", "x"), lat, NORTH), "lon": (("y", "x"), lon, EAST)}
    data = on_cells(axes | places, grid_mapping="crs").assign(crs=((), 0, mapping))
    np.testing.assert_allclose(grid_of(data).columns[2], 20e3**2, 0.01)


def healpix(numbers, name="healpix_index", **mapping):
    mapping |= {"grid_mapping_name": "healpix", "indexing_scheme": "nested"}
    return on_cells({name: ("cell", numbers)}, grid_mapping="crs").assign(crs=((), 0, mapping))


@pytest.mark.parametrize("numbers", [np.arange(16, 64), np.arange(192)[::-1]])
@pytest.mark.parametrize("name", ["healpix_index", "cell"])
@pytest.mark.parametrize("level", [{"refinement_level": 2}, {"healpix_nside": 4}])
def test_healpix_cells_lie_where_their_numbers_say(numbers, name, level):
    wanted = healpix_grid(4, "nested").at(numbers)
    north, east, areas = grid_of(healpix(numbers, name, **level)).columns
    np.testing.assert_allclose([north, east], wanted[1:])
    np.testing.assert_allclose(areas, EARTH / 192)


def test_healpix_cells_that_fit_no_level_are_refused():
    whole = healpix(np.arange(48), refinement_level=1)
    assert grid_of(whole).keys["Nside"] == 2
    unnumbered = healpix(np.arange(48), refinement_level=2).drop_vars("healpix_index")
    for data in unnumbered, healpix(np.arange(16, 64)), healpix(np.arange(1, 49), healpix_nside=2):
        with pytest.raises(BadRequest, match="48 cells of v do not fit its HEALPix mapping"):
            read(data)


def turned(north, east, about=(NORTH, EAST)):
    pole = {"grid_north_pole_latitude": 39.25, "grid_north_pole_longitude": -162.0}
    axes = {
        own: (own, np.arange(-2.0, 3), kind) for own, kind in zip((north, east), about, strict=True)
    }
    mapping = (), 0, pole | {"grid_mapping_name": "rotated_latitude_longitude"}
    return on_cells(axes, grid_mapping="pole").assign(pole=mapping)


def test_rotated_axes_are_never_taken_for_true_degrees():
    named = [{"standard_name": own} for own in ("grid_latitude", "grid_longitude")]
    assert read(turned("rlat", "rlon")).fields == read(turned("lat", "lon", named)).fields
    with pytest.raises(BadRequest, match="names a rotated pole, but lat and lon pass for true"):
        read(turned("lat", "lon"))
    true = [{"standard_name": own} for own in ("latitude", "longitude")]
    assert grid_of(turned("lat", "lon", true)).keys["gridType"] == "regular_ll"


@pytest.mark.parametrize(
    "units", [("degrees_south", "degrees_west"), ("deg S", "degreeW"), ("degree_S", "°W")]
)
def test_degrees_may_count_southwards_and_westwards(units):
    def on(north, east, about):
        return on_cells({"lat": ("lat", north, about[0]), "lon": ("lon", east, about[1])})

    north, east = np.float32([10.1, 20.1]), np.float32([-90, -80, -70])
    got = read(on(-north, -east, [{"units": own} for own in units]))
    assert got.fields == read(on(north, east, [NORTH, EAST])).fields


@pytest.mark.filterwarnings("ignore:Consolidated metadata")
@pytest.mark.parametrize("version", [2, 3])
def test_a_store_is_read_beyond_its_stale_metadata(tmp_path, version):
    one = on_cells({"lat": ("lat", [1.0, 2], NORTH), "lon": ("lon", [1.0, 2], EAST)})
    data = xr.concat([one, one.assign_coords(time=np.datetime64("2000-01-02"))], "time")
    store = tmp_path / "a.zarr"
    data.isel(time=[0]).to_zarr(store, zarr_format=version)
    stale = (metadata := store / {2: ".zmetadata", 3: "zarr.json"}[version]).read_bytes()
    data.isel(time=[1]).to_zarr(store, append_dim="time")
    data.rename(v="w").to_zarr(store, mode="a")
    metadata.write_bytes(stale)
    assert len(read(store).fields) == 4
    (store / "v").rename(tmp_path / "v")
    with pytest.raises(BadRequest, match="it lacks v, which its metadata list"):
        read(store)
