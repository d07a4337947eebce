"""Files that would give a wrong or a short answer if they were taken as they are."""

import math

import netCDF4
import pytest
import shapefile

import cubelake
from cubelake.client.inputs.features import load_feature
from cubelake.client.inputs.gridfiles import read_grid_file
from cubelake.geometry.sphere import EARTH_RADIUS
from cubelake.grib.messages.sections import only_field
from cubelake.model.field import GridSpec
from tests import gribs


@pytest.fixture(scope="module")
def lake(shared_cluster):
    return shared_cluster.connect()


@pytest.mark.parametrize("packing", ["grid_simple", "grid_ccsds", "grid_complex", "grid_png"])
@pytest.mark.parametrize("word", ["7fc00000", "ff800000"])
def test_a_reference_value_that_is_no_number_is_refused(lake, packing, word):
    message = bytearray(gribs.message(packing=packing))
    only_field(message).representation[11:15] = bytes.fromhex(word)
    with pytest.raises(cubelake.BadGrib, match="reference value is NaN or infinite"):
        lake.ingest(bytes(message), stream="blown-up", set={"case": "blown-up"})


def test_a_partial_download_has_its_missing_keys_beside_it(lake, tmp_path):
    lake.ingest(gribs.message(), stream="listed", set={"case": "listed"})
    lake.download({"case": "listed", "step": "0/6"}, tmp_path / "a.grib", partial=True)
    assert "step=6" in (tmp_path / "a.grib.missing.txt").read_text()
    lake.download({"case": "listed", "step": 0}, tmp_path / "a.grib", partial=True)
    assert [path.name for path in tmp_path.iterdir()] == ["a.grib"]


def one_cell(path, **units):
    with netCDF4.Dataset(path, "w") as file:
        file.createDimension("cell", 1)
        for name in "lat", "lon", "area":
            variable = file.createVariable(name, "f8", ("cell",))
            variable[:], variable.units = 1, units.get(name, "")
    return [own.item() for own in read_grid_file(path, GridSpec("mesh", "unstructured", 1, {}))]


@pytest.mark.parametrize(
    ("spellings", "area"),
    [
        (["m2", "m^2", "m**2", "m²", "square meters", "metres squared", ""], 1),
        (["km2", "square kilometres", "kilometer^2"], 1e6),
        (["cm^2", "centimeter^2"], 1e-4),
        (["radians^2", "sr", "steradian", "square radians"], EARTH_RADIUS**2),
        (["degrees^2"], math.radians(EARTH_RADIUS) ** 2),
    ],
)
def test_cell_areas_become_square_metres(tmp_path, spellings, area):
    for units in spellings:
        found = one_cell(tmp_path / "a.nc", lat="degrees_N", lon="radian", area=units)
        assert found == pytest.approx([1, math.degrees(1), area])


@pytest.mark.parametrize("units", [{"area": "acre"}, {"area": "km"}, {"area": "1"}, {"lat": "m"}])
def test_other_units_of_a_grid_file_are_refused(tmp_path, units):
    with pytest.raises(cubelake.BadRequest, match="has the units"):
        one_cell(tmp_path / "a.nc", **units)


@pytest.mark.parametrize("has_table", [True, False])
@pytest.mark.parametrize("is_cut", [True, False])
def test_a_shapefile_whose_index_lacks_a_shape_is_refused(tmp_path, is_cut, has_table):
    for name, count in ("older", 2), ("basins", 3):
        with shapefile.Writer(str(tmp_path / name)) as layer:
            layer.field("name", "C")
            for at in range(count):
                layer.poly([[[at, 0], [at, 1], [at + 1, 1], [at, 0]]])
                layer.record(str(at))
    whole, older = (tmp_path / "basins.shx").read_bytes(), (tmp_path / "older.shx").read_bytes()
    (tmp_path / "basins.shx").write_bytes(whole[:-8] if is_cut else older)
    if not has_table:
        (tmp_path / "basins.dbf").unlink()
    with pytest.raises(cubelake.BadRequest, match=r"its \.shx is cut short"):
        load_feature(tmp_path / "basins.shp")
