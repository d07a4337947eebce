"""Box means, zonal means, and statistics of maps that the sites make."""

import shutil
import subprocess
from datetime import datetime, timedelta

import numpy as np
import pytest
import xarray as xr

from cubelake import BadRequest, Incomplete, grib
from cubelake.geometry.selection import grids
from cubelake.grib.synthetic import climate_field
from tests import gribs
from tests.frontends.conftest import SHAPE, Http
from tests.geometry.grids import first, last
from tests.gridded.holdings import BOX, REGULAR, request
from tests.lake import Simulation

BOXES = {"interpolation": "conservative"}
SEA = {"class": "od", "expver": "0010", "param": "34"}
TARGETS = ["10/10", "7.2/11", "1.5/1.5", "HN4", "H8", "O8", "F6"]
needs_cdo = pytest.mark.skipif(not shutil.which("cdo"), reason="CDO is not installed")


def integral(result):
    dataset = result.to_xarray()
    [(name, values)] = dataset.data_vars.items()
    return float((values * dataset.cell_area * dataset.coords.get(f"{name}_share", 1)).sum())


@pytest.mark.parametrize("grid", TARGETS)
@pytest.mark.parametrize(
    "keys", [*map(request, ["regular", "gaussian", "reduced", "healpix"]), SEA]
)
def test_box_means_keep_the_global_integral(lake, keys, grid):
    stored = integral(lake.extract(keys | {"area": "global"}))
    assert integral(lake.extract(keys | BOXES, grid=grid)) == pytest.approx(stored, rel=1e-7)


@pytest.mark.parametrize("grid", ["10/10", "7.2/11", "HN4", "H8", "O8"])
@pytest.mark.parametrize("name", ["regular_ll", "healpix_nested"])
def test_a_box_of_noise_has_the_mean_of_many_points_in_it(lake, name, grid):
    keys = REGULAR | {"expver": "0020"} if name == "regular_ll" else {"Nside": 16, "expver": "0021"}
    size = 180 * 91 if name == "regular_ll" else 3072
    noise = np.random.default_rng(1).uniform(size=size)
    keys |= {"numberOfDataPoints": size, "paramId": 167}
    lake.ingest([message := gribs.message(keys, grid=name, values=noise, bits=24)])
    [series] = lake.extract({"expver": keys["expver"]} | BOXES, grid=grid).series()
    turns = np.arange(1_000_000) + 0.5
    points = np.degrees(np.arcsin(turns / 500_000 - 1)), turns * 137.50776405003785 % 360
    cells = _cells_over(grib.describe_stored(message).grid, *points)
    boxes = _cells_over(series.cells.grid, *points)
    counts = np.bincount(boxes, minlength=len(series.index)).clip(1)
    sampled, large = np.bincount(boxes, noise[cells], len(counts)) / counts, counts > 400
    assert large.sum() > 150
    np.testing.assert_allclose(series.values[0, large], sampled[large], atol=0.012)


def _cells_over(spec, latitude, longitude):
    grid = grids.get(spec)
    lattice, sheet = grid.lattice(), (longitude // 90).astype(int) * (spec.kind == "healpix")
    u, v = lattice.place(latitude, longitude, sheet)
    row = np.floor(v).astype(int)
    column = np.floor(lattice.along(u, row)).astype(int)
    return grid.nearest(*lattice.centres(row, column, sheet))[0].index


@needs_cdo
@pytest.mark.parametrize("keys", [request("regular", step="0"), SEA])
@pytest.mark.parametrize(
    ("asked", "operator"),
    [({"grid": "5/5"} | BOXES, "remapcon,{ours}"), ({"reduce": "zonal-mean"}, "zonmean")],
)
def test_cdo_agrees(lake, tmp_path, keys, asked, operator):
    stored, ours, theirs = (tmp_path / f"{name}.nc" for name in ("stored", "ours", "theirs"))
    lake.extract(keys | {"area": "global"}).save(stored)
    lake.extract(keys | asked).save(ours)
    name = "sst" if keys is SEA else "2t"
    words = operator.format(ours=ours), f"-selname,{name}", stored, theirs
    subprocess.run(["cdo", "-s", "-b", "F64", *words], check=True)
    with xr.open_dataset(ours) as found, xr.open_dataset(theirs) as wanted:
        wanted = wanted[name].squeeze()
        wanted = wanted.sortby(wanted.dims[0])
        np.testing.assert_allclose(found[name].squeeze().sortby("latitude"), wanted, rtol=1e-8)


def test_a_coarser_healpix_has_the_means_of_its_children(lake):
    [stored] = lake.extract(request("healpix", area="global")).series()
    [coarse] = lake.extract(request("healpix", grid="HN4") | BOXES).series()
    np.testing.assert_allclose(coarse.values, stored.values.reshape(2, 192, 64).mean(2), 1e-14)


@pytest.mark.parametrize("name", ["regular", "reduced", "healpix"])
@pytest.mark.parametrize("area", [{}, BOX])
def test_a_zonal_mean_has_a_latitude_for_each_row(lake, name, area):
    cells = lake.extract(request(name, area="global") | area).to_pandas()
    wanted = cells.groupby(["time", "latitude"]).value.mean().to_xarray()
    found = lake.extract(request(name) | area, reduce="zonal-mean").to_xarray()["2t"]
    assert found.dims == ("time", "latitude") and found.cell_methods == "longitude: mean"
    np.testing.assert_array_equal(found.latitude, wanted.latitude)
    np.testing.assert_allclose(found, wanted, rtol=1e-14)


def test_zonal_bands_are_the_rows_of_a_grid(lake):
    keys = request("healpix", grid="10/10")
    boxes = lake.extract(keys | BOXES, reduce="overall-mean").to_xarray()["2t"]
    for words in ("zonal-mean/overall-mean", "overall-mean/zonal-mean"):
        bands = lake.extract(keys, reduce=words).to_xarray()["2t"]
        np.testing.assert_allclose(bands, boxes.mean("longitude").sortby("latitude"), rtol=1e-8)


def test_a_box_that_a_regional_grid_covers_in_part_says_so(lake):
    keys = REGULAR | {"Ni": 6, "Nj": 6, "numberOfDataPoints": 36} | first(10, 10) | last(0, 20)
    lake.ingest([gribs.message(keys | {"expver": "0022"}, grid="regular_ll", values=np.ones(36))])
    asked = {"expver": "0022", "area": "5/0/5/30", "grid": "10/10"} | BOXES
    [series] = lake.extract(asked).series()
    np.testing.assert_array_equal(series.values, [[np.nan, 1, 1, np.nan]])
    np.testing.assert_allclose(series.share, [[0, 0.6, 0.6, 0]], atol=1e-6)


def test_running_totals_are_subtracted_box_by_box(lake):
    rain = np.random.default_rng(2).uniform(size=180 * 91)
    keys = REGULAR | {"numberOfDataPoints": len(rain), "expver": "0023", "paramId": 228228}
    totals = {24: 1, 48: 3, 72: 4, 96: 1}
    lake.ingest(
        gribs.message(keys | {"stepRange": f"0-{step}"}, grid="regular_ll", values=rain * times)
        for step, times in totals.items()
    )
    for method in ("conservative", "linear"):
        asked = {"expver": "0023", "step": "24/48/72", "grid": "9/9", "interpolation": method}
        [stored], [most] = (lake.extract(asked, reduce=r).series() for r in (None, "overall-max"))
        np.testing.assert_allclose(most.values[0], stored.values[1] - stored.values[0], atol=1e-9)
        with pytest.raises(BadRequest, match="falls by"):
            lake.extract(asked | {"step": "all"}, reduce="overall-max")


@pytest.mark.parametrize(
    ("asked", "cause"),
    [
        (request("lambert", grid="5/5") | BOXES, "parallels"),
        (request("unstructured", reduce="zonal-mean"), "parallels"),
        (request("healpix", grid="H5") | BOXES, "divides"),
        (request("healpix", grid="7/7") | BOXES, "overlap"),
        (request("healpix") | BOXES, "`grid`"),
        (request("healpix", grid="5/5", interpolation="linear", reduce="zonal-mean"), "always"),
        (SEA | {"param": "260015", "grid": "5/5"} | BOXES, "categories"),
    ],
)
def test_what_has_no_box_means_is_refused(lake, asked, cause):
    with pytest.raises(BadRequest, match=cause):
        lake.extract(asked)


def test_every_interface_gives_them(lake, cluster, tmp_path):
    for asked in ({"grid": "10/10"} | BOXES, {"reduce": "zonal-mean"}):
        body = {"request": request("healpix") | asked}
        wanted = lake.extract(body["request"]).to_xarray()["2t"]
        for form in ("json", "csv", "parquet", "covjson", "netcdf"):
            with Http(cluster) as http:
                answer = http.post(f"/v1/extract?format={form}", json=body)
            assert answer.ok, answer.text
        (path := tmp_path / "answer.nc").write_bytes(answer.content)
        np.testing.assert_array_equal(xr.load_dataset(path)["2t"], wanted)
    keys = request("healpix", grid="10/10") | BOXES
    view, whole = lake.open_dataset(keys)["2t"], lake.extract(keys).to_xarray()["2t"]
    np.testing.assert_array_equal(view[:, 3, 4], whole[:, 3, 4])
    np.testing.assert_array_equal(view, whole)


@pytest.fixture(scope="module")
def month(lake):
    days = [datetime(2020, 1, 1) + timedelta(day) for day in range(32)]
    lake.ingest(climate_field("icon", "2t", day, nside=256) for day in days)
    lake.seal()
    return {"model": "icon", "param": "2t", "date": "20200101/to/20200131"}


@pytest.mark.parametrize(
    "how", [{"grid": "1/1"}, {"grid": "1/1"} | BOXES, {"grid": "HN32"} | BOXES], ids=str
)
def test_a_coarse_map_reads_its_fields_once_and_sends_only_itself(lake, month, how):
    result = lake.extract(month | how, reduce="monthly-max")
    [series], [daily] = result.series(), lake.extract(month | how).series()
    np.testing.assert_array_equal(series.values[0], daily.values.max(axis=0))
    assert result.read_bytes < (0.2 if how["grid"] == "HN32" else 1.5) * result.whole_bytes
    assert result.bytes_moved < 3 * series.values.nbytes
    cost = lake.cost(month | how | {"reduce": "monthly-max"}).total
    assert 0.5 < cost.disk_bytes / result.read_bytes < 2
    assert 0.5 < cost.answer_bytes / result.bytes_moved < 2
    with pytest.raises(Incomplete):
        lake.extract(month | how | {"date": "all"}, reduce="monthly-max")


@pytest.mark.parametrize("method", ["linear", "conservative"])
def test_a_period_of_a_map_may_span_sites(make_cluster, method):
    lake = make_cluster(**SHAPE).connect()
    for day, site in enumerate(SHAPE["sites"] * 3):
        lake.ingest([climate_field("icon", "2t", datetime(2020, 1, 1 + day), nside=8)], site=site)
    asked = {"param": "2t", "date": "all", "grid": "30/30", "interpolation": method}
    [daily] = lake.extract(asked).series()
    median, most = lake.extract(asked, reduce="overall-p50/overall-max").series()
    np.testing.assert_array_equal(median.values[0], np.quantile(daily.values, 0.5, axis=0))
    np.testing.assert_array_equal(most.values[0], daily.values.max(axis=0))


def test_a_frame_has_the_bits_that_it_has_among_many(make_cluster):
    lake, run = make_cluster().connect(), Simulation(nside=64)
    lake.ingest(run.steps(range(12), ["2t"]))
    lake.seal()

    def frames(days):
        asked = run.request(days, ["2t"], area="global")
        return lake.extract(asked, grid="2/2", interpolation="conservative").series()[0].values

    assert b"".join(frames([day]).tobytes() for day in range(12)) == frames(range(12)).tobytes()
