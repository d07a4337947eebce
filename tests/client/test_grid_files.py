"""Unstructured grids, from their grid files to cells, on a real cluster."""

import time
from functools import cache

import eccodes
import numpy as np
import pytest
import xarray as xr

import cubelake
from cubelake import grib
from cubelake.client.inputs.gridfiles import read_grid_file
from cubelake.grib.grids import gridfields
from tests import gribs

SIZE = 600
random = np.random.default_rng(1)
LATITUDE, LONGITUDE = random.uniform(30, 60, SIZE), random.uniform(-20, 20, SIZE)
AREA = random.integers(1e6, 9e6, SIZE) * 1024.0  # which float32 holds exactly
BOX = {"type": "boundingbox", "points": [[40, -5], [50, 10]]}
INSIDE = np.flatnonzero((abs(LATITUDE - 45) <= 5) & (abs(LONGITUDE - 2.5) <= 7.5))


def uuid(number):
    return f"{number:08x}-2523-9515-7789-4930e3452bc0"


@cache
def field(number, step=0, position=1):
    keys = {"gridDefinitionTemplateNumber": 101, "numberOfDataPoints": SIZE, "step": step}
    keys |= {"numberOfGridUsed": number, "numberOfGridInReference": position}
    message = gribs.message(keys, seed=step)
    handle = eccodes.codes_new_from_message(message)
    at = eccodes.codes_get_offset(handle, "uuidOfHGrid")
    eccodes.codes_release(handle)
    return message[:at] + bytes.fromhex(uuid(number).replace("-", "")) + message[at + 16 :]


def icon_file(path, number, size=SIZE):
    radians = {"units": "radian"}
    variables = {
        "clat": ("cell", np.radians(LATITUDE[:size]), radians),
        "clon": ("cell", np.radians(LONGITUDE[:size]), radians),
        "cell_area": ("cell", AREA[:size], {"units": "m2"}),
        "vlat": ("vertex", np.zeros(7), radians),
        "vlon": ("vertex", np.zeros(7), radians),
    }
    xr.Dataset(variables, attrs={"uuidOfHGrid": uuid(number)}).to_netcdf(path / "icon.nc")
    return path / "icon.nc"


def csv_file(path, shift=0):
    rows = np.c_[LATITUDE + shift, LONGITUDE]
    np.savetxt(path / f"{shift}.csv", rows, delimiter=",", header="Lat, Lon", comments="")
    return path / f"{shift}.csv"


def test_a_grid_file_outlives_its_fields_a_node_and_a_gateway(make_cluster, run_cli, tmp_path):
    cluster = make_cluster()
    lake = cluster.connect()
    (tmp_path / "a.grib").write_bytes(field(1))
    arguments = ["ingest", cluster, tmp_path / "a.grib", "--site", "kestrel", "--expires", "2s"]
    run_cli(*arguments, "--grid", icon_file(tmp_path, 1))
    while list(lake.keys()):
        time.sleep(0.2)
    lake.ingest(field(1, step=6))
    cluster.kill("kestrel-node-1", "kestrel-gateway-1")
    cluster.start("kestrel-gateway-1")
    request, values = {"param": "all", "step": 6}, grib.decode(field(1, step=6))
    [series] = lake.extract(request, feature=BOX).series()
    assert series.values.tobytes() == values[INSIDE].tobytes()
    assert series.latitude == pytest.approx(LATITUDE[INSIDE])
    point = {"type": "position", "points": [[LATITUDE[77] + 1e-3, LONGITUDE[77]]]}
    assert lake.extract(request, feature=point).series()[0].index.tolist() == [77]
    [mean] = lake.extract(request, feature=BOX, reduce="area-mean").series()
    assert mean.values[0, 0] == pytest.approx(np.average(values[INSIDE], weights=AREA[INSIDE]))


def test_wrong_files_are_refused_before_anything_is_saved(shared_cluster, tmp_path):
    lake = shared_cluster.connect()
    (tmp_path / "words.nc").write_text("not NetCDF")
    (tmp_path / "other.csv").write_text("a,b\n1,2\n")
    for make, cause in [
        (lambda: icon_file(tmp_path, 3), "icon.nc .* uuidOfHGrid is 00000003"),
        (lambda: icon_file(tmp_path, 2, 599), "599 latitudes, but the field 600 cells"),
        (lambda: csv_file(tmp_path, 45), "outside -90 to 90"),
        (lambda: tmp_path / "words.nc", "Unknown file format"),
        (lambda: tmp_path / "other.csv", "no clat and clon"),
    ]:
        with pytest.raises(cubelake.BadRequest, match=cause):
            lake.ingest(field(2), set={"case": "refused"}, grid=make())
    with pytest.raises(cubelake.BadRequest, match="no field is on an unstructured grid"):
        lake.add_grid(csv_file(tmp_path), gribs.message())
    name = grib.describe(field(2)).grid.name
    assert not list(lake.keys({"gridspec": name}))
    assert not list(lake.keys({"gridspec": name, "gridfile": "all"}))


def test_each_site_needs_the_same_file(shared_cluster, tmp_path):
    lake, request = shared_cluster.connect(), {"case": "sites", "step": "0/6", "feature": BOX}
    for _ in range(2):
        lake.ingest(iter([field(4)]), "orca", set={"case": "sites"}, grid=csv_file(tmp_path))
    lake.ingest(field(4, step=6), "lynx", set={"case": "sites"})
    with pytest.raises(cubelake.BadRequest, match="lynx has no grid file"):
        lake.extract(request)
    lake.add_grid(csv_file(tmp_path, 1), field(4), "lynx")
    with pytest.raises(cubelake.Conflict, match="orca and lynx place the cells"):
        lake.extract(request)
    with pytest.raises(cubelake.Conflict, match="lynx has another grid file"):
        lake.add_grid(csv_file(tmp_path), field(4), "lynx")
    lake.add_grid(csv_file(tmp_path), field(4), "lynx", replace=True)
    assert lake.extract(request).series()[0].index.tolist() == INSIDE.tolist()
    with pytest.raises(cubelake.BadRequest, match="no cell areas"):
        lake.extract(request, reduce="area-mean")


def test_only_an_ingest_that_succeeds_replaces_the_grid_file(shared_cluster, tmp_path):
    lake, keys = shared_cluster.connect(), {"case": "refused"}
    lake.ingest(field(40), set=keys, grid=csv_file(tmp_path))
    other = {"grid": csv_file(tmp_path, 1), "replace_grid": True}
    with pytest.raises(cubelake.Conflict, match="bytes"):
        lake.ingest(field(40, step=6), set=keys | {"step": 0}, **other)
    assert cells_of(lake, "refused") == INSIDE.tolist()
    lake.ingest(field(40), set=keys, **other)
    assert cells_of(lake, "refused") != INSIDE.tolist()


def test_a_snapshot_keeps_the_grid_file_that_it_had(shared_cluster, tmp_path):
    lake, request = shared_cluster.connect(), {"case": "snapshot", "feature": BOX}
    lake.ingest(field(5), set={"case": "snapshot"}, grid=csv_file(tmp_path))
    first = lake.extract(request)
    (name,) = lake.add_grid(csv_file(tmp_path, 1), field(5), replace=True)
    second = lake.extract(request)

    def cells(**more):
        return lake.extract(request, **more).series()[0].index.tolist()

    assert cells(as_of=first.snapshot) == INSIDE.tolist() != cells()
    lake.withdraw({"gridfile": "all", "gridspec": name, "step": 1}, reason="the wrong file")
    assert cells() == INSIDE.tolist()
    assert cells(as_of=second.snapshot) == second.series()[0].index.tolist()


@pytest.fixture(scope="module")
def writers(make_module_cluster):
    """An admin, a member of the project `gridded`, and a member of another."""
    admin = make_module_cluster().connect()
    return admin, *(
        admin.with_token(admin.issue_token(name, "write", site="kestrel", projects=own)["token"])
        for name, own in [("grid-member", ["gridded"]), ("grid-outsider", ["other"])]
    )


def cells_of(lake, case):
    return lake.extract({"case": case, "feature": BOX}).series()[0].index.tolist()


def test_an_outsider_cannot_give_the_first_file_for_a_projects_fields(writers, tmp_path):
    _, member, outsider = writers
    member.ingest(field(7), set={"case": "bare", "expver": "own7"}, project="gridded")
    with pytest.raises(cubelake.Forbidden, match="other projects"):
        outsider.add_grid(csv_file(tmp_path, 1), field(7))
    member.add_grid(csv_file(tmp_path), field(7))
    assert cells_of(member, "bare") == INSIDE.tolist()


@pytest.mark.parametrize(
    ("number", "shift", "by_admin"), [(8, 1, True), (9, 0, False), (10, 0, True)]
)
def test_an_outsiders_earlier_file_places_no_projects_fields_until_it_is_sent_again(
    writers, tmp_path, number, shift, by_admin
):
    admin, member, outsider = writers
    theirs, ours = f"open{number}", f"ours{number}"
    grid = csv_file(tmp_path, shift)
    outsider.ingest(field(number), set={"case": theirs}, grid=grid, project="-")
    member.ingest(field(number), set={"case": ours, "expver": f"ow{number:02}"}, project="gridded")
    assert cells_of(outsider, theirs)
    with pytest.raises(cubelake.BadRequest, match="outside the project gridded"):
        cells_of(member, ours)
    if shift:  # It would move the outsider's cells.
        with pytest.raises(cubelake.Forbidden, match="belongs to grid-outsider"):
            member.add_grid(csv_file(tmp_path), field(number), replace=True)
    (admin if by_admin else member).add_grid(csv_file(tmp_path), field(number), replace=True)
    assert cells_of(member, ours) == cells_of(outsider, theirs) == INSIDE.tolist()


def test_only_its_owner_moves_an_open_runs_cells(writers, tmp_path):
    _, owner, outsider = writers
    keys = {"case": "first", "expver": "ow21"}
    owner.ingest(field(21), set=keys, grid=csv_file(tmp_path), project="-")
    with pytest.raises(cubelake.Forbidden, match="belongs to grid-member"):
        outsider.add_grid(csv_file(tmp_path, 1), field(21), replace=True)
    with pytest.raises(cubelake.Forbidden, match="belongs to grid-member"):
        other = csv_file(tmp_path, 1)
        outsider.ingest(
            field(21), set={"case": "second"}, grid=other, replace_grid=True, project="-"
        )
    assert not list(owner.keys({"case": "second"}))
    [name] = {key["gridspec"] for key in owner.keys({"case": "first"})}
    with pytest.raises(cubelake.Forbidden, match="belongs to grid-member"):
        outsider.withdraw(gridfields.stream_of(name), "to give another")
    assert cells_of(owner, "first") == INSIDE.tolist()
    owner.add_grid(csv_file(tmp_path, 1), field(21), replace=True)
    assert cells_of(owner, "first") != INSIDE.tolist()


def test_a_projects_netcdf_is_readable_on_a_grid_that_an_outsider_brought(writers):
    (_, member, outsider), (y, x) = writers, np.mgrid[:5, :6].astype(float)
    places = {"lat": (("y", "x"), 44 + y + x / 10), "lon": (("y", "x"), x + y / 10)}
    for writer, project, model in (outsider, "-", "theirs"), (member, "gridded", "ours"):
        ocean = xr.Dataset({"tos": (("y", "x"), x)}, places, {"source_id": model})
        writer.ingest(ocean, project=project)
    assert len(member.extract({"model": "ours", "feature": BOX}).series()[0].index) == 30


def test_an_outsider_cannot_move_a_projects_cells(writers, tmp_path):
    (_, member, outsider), request = writers, {"case": "owned", "feature": BOX}
    grid, other = csv_file(tmp_path), csv_file(tmp_path, 1)
    member.ingest(field(6), set={"case": "owned", "expver": "own6"}, project="gridded", grid=grid)
    (name,) = outsider.add_grid(grid, field(6))
    with pytest.raises(cubelake.Forbidden, match="other projects"):
        outsider.add_grid(other, field(6), replace=True)
    with pytest.raises(cubelake.NotFound):
        outsider.withdraw(f"grid-{name}", reason="not mine")
    assert member.extract(request).series()[0].index.tolist() == INSIDE.tolist()
    member.add_grid(other, field(6), replace=True)
    assert member.extract(request).series()[0].index.tolist() != INSIDE.tolist()


@pytest.mark.parametrize(("position", "shift"), [(1, 0), (2, 0.5)])
def test_orca_files_give_the_points_that_the_messages_name(tmp_path, position, shift):
    def plane(values):
        return ("t", "y", "x"), values.reshape(1, 20, 30)

    variables = {"nav_lat": plane(LATITUDE), "nav_lon": plane(LONGITUDE)}
    for at, east in (("t", 0), ("u", 0.5)):
        variables |= {f"gphi{at}": plane(LATITUDE), f"glam{at}": plane(LONGITUDE + east)}
        variables |= {f"e1{at}": plane(AREA / 4), f"e2{at}": plane(np.full(SIZE, 4))}
    xr.Dataset(variables).to_netcdf(tmp_path / "mesh_mask.nc")
    grid = grib.describe(field(5, position=position)).grid
    columns = read_grid_file(tmp_path / "mesh_mask.nc", grid)
    np.testing.assert_array_equal(columns, [LATITUDE, LONGITUDE + shift, AREA])
