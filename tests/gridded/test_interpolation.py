"""`grid` and `interpolation`: natively, against CDO and SciPy, and through earthkit."""

import math

import numpy as np
import pandas as pd
import pytest
from scipy.interpolate import RegularGridInterpolator

from cubelake import BadRequest, TooLarge, grib
from cubelake.frontends.polytope import regridding
from cubelake.protocol.api import Query
from tests import gribs
from tests.client.test_netcdf import cdo
from tests.gridded.holdings import BOX, EVERY, GRIB1, centres, request, smooth

POINTS = [[48.86, 2.35], [51.5, -0.12], [48.86, 2.35], [50, 4]]
AT_POINTS = {"type": "timeseries", "points": POINTS}
KINDS = {"class": "od", "expver": "0010", "area": "52/-3/48/5", "grid": "0.25/1"}


@pytest.mark.parametrize("name", EVERY)
def test_a_box_is_interpolated_from_the_cells_around_it(lake, name):
    result = lake.extract(request(name) | BOX, grid=(0.5, 0.25))
    got = result.to_xarray()["2t"]
    assert got.latitude.values.tolist() == np.arange(56, 43.9, -0.25).tolist()
    assert got.longitude.values.tolist() == np.arange(-8, 12.1, 0.5).tolist()
    error = got - smooth(got.latitude, got.longitude) - got.step / np.timedelta64(1, "h")
    assert abs(error).max(skipna=False) < 0.03
    assert got.interpolation == "linear" and "interpolated" in got.long_name
    around = lake.extract(request(name, area="62/-16/38/20")).series()[0].index
    assert set(np.frombuffer(result.series()[0].fragments[0].cells.index, "i8")) < set(around)


@pytest.mark.parametrize("name", EVERY)
def test_points_are_interpolated_and_nearest_is_the_stored_cell(lake, name):
    [linear] = lake.extract(request(name, interpolation="bilinear"), feature=AT_POINTS).series()
    assert abs(linear.values[0] - smooth(*np.transpose(POINTS))).max() < 0.03
    assert linear.latitude.tolist() == [point[0] for point in POINTS]
    asked = request(name, interpolation="Nearest Neighbour")
    [nearest] = lake.extract(asked, feature=AT_POINTS).series()
    [stored] = lake.extract(request(name), feature=AT_POINTS).series()
    assert nearest.values.tobytes() == stored.values.tobytes() != linear.values.tobytes()


def test_linear_is_what_cdo_and_scipy_give_on_a_regular_grid(lake, tmp_path):
    noise = gribs.message({"expver": "0020", "paramId": 167}, grid="global_ll")
    lake.ingest(noise)
    (tmp_path / "in.grib").write_bytes(noise)
    [got] = lake.extract({"expver": "0020", "grid": "3/3"}).series()
    rows = cdo("outputtab,nohead,lat,lon,value", "-remapbil,r120x61", tmp_path / "in.grib")
    theirs = np.array(rows.split(), float).reshape(61, 120, 3)[::-1]
    assert np.array_equal(theirs[..., 0].ravel(), got.latitude)
    assert got.values[0] == pytest.approx(theirs[..., 2].ravel(), abs=1e-3)
    stored = grib.decode(noise).reshape(19, 36)
    axes = np.arange(90, -91, -10), np.arange(0, 361, 10)
    scipy = RegularGridInterpolator(axes, np.c_[stored, stored[:, 0]])
    assert got.values[0] == pytest.approx(scipy((got.latitude, got.longitude)), abs=1e-10)
    assert np.array_equal(got.values[0].reshape(61, 120)[::10, ::10], stored[::3, ::3])


def test_codes_directions_and_missing_cells_are_not_taken_for_numbers(lake, tmp_path):
    result = lake.extract(KINDS | {"param": "ptype/10wdir/sst"})
    got = result.to_xarray().squeeze("time")
    assert set(got.ptype.values.ravel()) == {1, 7} and got.ptype.interpolation == "nearest"
    turn = (got["10wdir"] + 180) % 360 - 180
    assert abs(turn - 10 * np.sin(np.radians(10 * got.longitude))).max() < 0.2
    assert got.sst.sel(longitude=slice(None, 2.9)).notnull().all()
    assert got.sst.sel(longitude=slice(3.1, None)).isnull().all()
    assert abs(got.sst - smooth(got.latitude, got.longitude)).max() < 0.2
    assert result.plot(tmp_path / "a.png").stat().st_size
    table = pd.read_csv(result.save(tmp_path / "a.csv"))
    assert set(table.interpolation[table.variable == "sst"]) == {"linear"}


def test_what_lies_off_a_regional_grid_is_missing(lake):
    got = lake.extract(request("lambert", grid=5, area="80/-60/0/60")).to_xarray()["2t"][0]
    assert got.sel(latitude=50, longitude=0).notnull() and got.sel(latitude=0).isnull().all()
    with pytest.raises(BadRequest, match="outside the regional grid"):
        far = {"type": "position", "points": [[0, 0]]}
        lake.extract(request("lambert", interpolation="linear"), feature=far)


def test_statistics_through_time_come_before_interpolation(lake):
    asked = request("healpix", interpolation="linear")
    [mean] = lake.extract(asked, feature=AT_POINTS, reduce="overall-mean").series()
    [each] = lake.extract(asked, feature=AT_POINTS).series()
    assert mean.values[0] == pytest.approx(each.values.mean(axis=0), abs=1e-9)


@pytest.mark.parametrize("where", [{"feature": AT_POINTS}, {"grid": "30/30"}])
def test_the_nodes_interpolate_to_the_same_bits_as_a_client(lake, where):
    asked = request("healpix", interpolation="linear", reduce="overall-mean") | where
    by_nodes, [by_client] = lake.extract(asked), lake.extract(asked | {"reduce": None}).series()
    assert by_nodes.basis.reduction.is_mapped
    means = [math.fsum(own) / len(own) for own in by_client.values.T]
    assert by_nodes.series()[0].values[0].tolist() == means


@pytest.mark.parametrize(
    ("more", "error", "words"),
    [
        ({"grid": "fine"}, BadRequest, "0.25/0.25"),
        ({"grid": "0/1"}, BadRequest, "west-east"),
        ({"grid": "N33"}, BadRequest, "O33"),
        ({"grid": "1/1", "interpolation": "cubic"}, BadRequest, "nearest, linear or conservative"),
        ({"interpolation": "linear"} | BOX, BadRequest, "needs points"),
        ({"grid": "1/1", "reduce": "area-mean"}, BadRequest, "no interpolation"),
        ({"grid": "0.01/0.01"}, TooLarge, "4,000,000"),
    ],
)
def test_refusals_name_their_cause(lake, more, error, words):
    with pytest.raises(error, match=words):
        lake.extract(request("regular") | more)


def assert_smooth(messages, kind, tolerance=0.03):
    assert messages
    for message in messages:
        assert gribs.get(message, "gridType") == kind and gribs.get(message, "paramId") == 167
        expected = smooth(*centres(message)) + gribs.get(message, "step", kind=int)
        assert abs(grib.decode(message) - expected).max() < tolerance


@pytest.mark.parametrize(
    ("more", "kind"),
    [
        ({"grid": "O48", "area": "75/-15/30/42.5"}, "reduced_gg"),
        ({"grid": "O16", "interpolation": "bilinear"}, "reduced_gg"),
        ({"grid": "N32", "area": [60, -180, 30, 180]}, "reduced_gg"),
        ({"grid": "F24", "area": "75/-15/30/42.5"}, "regular_gg"),
        ({"grid": [0.5, 0.25], "area": [50.1, -5.1, 45.1, 5.4]}, "regular_ll"),
        ({"grid": "H8"}, "healpix"),
    ],
)
def test_earthkit_gets_grib_on_the_grid_and_area_asked(earthkit, more, kind):
    fields = earthkit(request("healpix") | more).to_fieldlist()
    assert len(fields) == 2
    assert_smooth([each.message() for each in fields], kind, tolerance=0.1)
    assert {gribs.get(each.message(), "typeOfGeneratingProcess", kind=int) for each in fields} <= {
        12,
        13,
    }


@pytest.mark.parametrize(
    ("asked", "kind"),
    [
        (request("regular"), "regular_ll"),
        (request("gaussian"), "regular_gg"),
        (request("reduced"), "reduced_gg"),
        ({"expver": GRIB1["regular"]}, "regular_ll"),
        ({"expver": GRIB1["reduced"]}, "reduced_gg"),
    ],
)
def test_an_area_alone_crops_grib(earthkit, lake, asked, kind):
    messages = [each.message() for each in earthkit(asked | BOX).to_fieldlist()]
    assert_smooth(messages, kind, tolerance=1e-3)
    assert len(grib.decode(messages[0])) == len(lake.extract(asked | BOX).series()[0].index)


def test_earthkit_reads_interpolated_boxes_and_points_into_xarray(earthkit):
    box = earthkit(request("healpix", grid="1/1") | BOX).to_xarray()
    assert box["2t"].shape == (2, 13, 21)
    feature = {"type": "timeseries", "points": POINTS[:1], "time_axis": "step"}
    point = earthkit(request("healpix", interpolation="linear", feature=feature)).to_xarray()
    assert point["2t"].values.ravel()[0] == pytest.approx(smooth(*POINTS[0]), abs=0.01)


def test_a_grid_too_large_for_weights_gives_the_same_grib(lake, tmp_path, monkeypatch):
    for more in ({"grid": "O16"}, {"grid": "1/1"} | BOX):
        query = Query(request("healpix") | more)
        with monkeypatch.context() as patch:
            regridding.write_regridded(lake, query, tmp_path / "cells", 1 << 30)
            patch.setattr(regridding, "MAX_TARGETS", 10)
            regridding.write_regridded(lake, query, tmp_path / "whole", 1 << 30)
        assert (tmp_path / "cells").read_bytes() == (tmp_path / "whole").read_bytes()
