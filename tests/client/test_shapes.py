"""Shapes in other reference systems and GIS formats, as GDAL writes them."""

import contextlib
import json
import sqlite3

import geopandas
import numpy as np
import pyogrio.raw
import pyproj
import pytest
import shapefile
import shapely

from cubelake import BadRequest, TooLarge
from cubelake.client.inputs.features import load_feature
from cubelake.geometry import parse_feature
from cubelake.geometry.areas import Outline
from tests.client.test_features import parsed, sent

EURO_CORDEX = "+proj=ob_tran +o_proj=longlat +o_lat_p=39.25 +o_lon_p=0 +lon_0=18 +datum=WGS84"
# Degrees, grads from Paris, metres, northing first, westing and southing, feet, with heights.
SYSTEMS = [4674, 4807, 25832, 3035, 5513, 2263, "EPSG:25832+5783", EURO_CORDEX]
TOWNS = geopandas.GeoDataFrame(
    {"admin_name": ["Bayern", "Łódzkie"], "city": ["Münchberg", "Łódź"], "seen": [np.nan, 1]},
    geometry=shapely.points([[11.79, 50.19], [19.46, 51.76]]),
    crs=4326,
)


def covers(feature, latitudes, longitudes):
    rings = (np.frombuffer(each, np.int32) for each in (feature.ring_lengths, feature.ring_parts))
    spans = Outline(feature.coordinates, *rings).spans(latitudes)
    inside = np.zeros((len(latitudes), len(longitudes)), bool)
    for row, west, east in zip(*spans, strict=True):
        inside[row] |= (longitudes - west) % 360 <= east - west
    return inside


def cells(feature):
    return covers(parsed(feature), np.arange(-90.0, 91), np.arange(360.0)).sum()


def every_form(frame, folder):
    yield frame
    yield {"type": "timeseries", "points": frame}
    member = {"type": "name", "properties": {"name": frame.crs.to_string()}}
    yield frame.__geo_interface__ | {"crs": member}
    if code := frame.crs.to_epsg():
        for name in ("towns.geojson", "towns.gpkg"):
            frame.to_file(folder / name)
            yield folder / name
    if code and code != 5513:  # ESRI's WKT cannot say that an axis points west
        frame.to_file(folder / "towns.shp")
        yield folder / "towns.shp"


@pytest.mark.parametrize("system", SYSTEMS)
def test_stations_keep_their_place_and_name_in_any_system_and_form(tmp_path, system):
    for form in every_form(TOWNS.to_crs(system), tmp_path):
        points = parsed(form)
        assert points.names == ["Münchberg", "Łódź"]
        assert points.coordinates == pytest.approx(
            np.array([[50.19, 11.79], [51.76, 19.46]]),
            abs=2e-4,  # two datum shifts differ so
        )


@pytest.mark.parametrize(
    ("system", "shape"),
    [
        (3035, shapely.box(3e6, 2e6, 6e6, 4e6)),
        (EURO_CORDEX, shapely.box(-28.4, -23.4, 18.2, 21.9)),
        (3413, shapely.box(-2e6, -3e6, 2.5e6, 2e6)),  # holds the north pole
        (3413, shapely.box(0, 0, 2.5e6, 2e6)),  # has it as a corner
        (3031, shapely.box(-3e6, -3e6, 3e6, 3e6) - shapely.Point(1e5, 0).buffer(1e6)),
        (3460, shapely.box(1.6e6, 3.6e6, 2.6e6, 4.4e6) - shapely.box(2.2e6, 3.8e6, 2.5e6, 4e6)),
    ],
)
def test_an_area_holds_the_cells_that_lie_in_it_in_its_own_system(system, shape):
    latitudes, longitudes = np.arange(-89.37, 90, 0.7), np.arange(0.13, 360, 0.7)
    forward = pyproj.Transformer.from_crs(4326, system, always_xy=True)
    expected = shapely.contains_xy(shape, *forward.transform(*np.meshgrid(longitudes, latitudes)))
    got = covers(parsed(geopandas.GeoSeries([shape], crs=system)), latitudes, longitudes)
    assert expected.sum() > 50
    assert (got == expected).all()


def test_a_gateway_takes_a_code_and_no_definition():
    point = {"type": "Point", "coordinates": [0, 54.28]}
    for crs in ("EPSG:4807", {"type": "EPSG", "properties": {"code": 4807}}):
        nested = {"type": "Feature", "geometry": point | {"crs": crs}}
        for raw in (point | {"crs": crs}, nested):
            assert parse_feature(raw)[0].coordinates[0] == pytest.approx([48.852, 2.3365], abs=1e-3)
    with pytest.raises(BadRequest, match="as a code"):
        parse_feature(point | {"crs": EURO_CORDEX})


@pytest.mark.parametrize(
    ("crs", "coordinates", "cause"),
    [
        ("EPSG:43260", [1, 2], "cannot place"),
        ("EPSG:4978", [1, 2], "no east and north"),
        ("EPSG:4258", [500000, 5500000], "no place on the Earth in ETRS89"),
        ("EPSG:25832", ["east", 2], "not a number"),
        ("EPSG:25832", [float("nan"), 2], "NaN"),
    ],
)
def test_what_cannot_be_placed_is_refused(crs, coordinates, cause):
    with pytest.raises(BadRequest, match=cause):
        parsed({"type": "Point", "coordinates": coordinates, "crs": crs})


def test_bending_long_edges_is_bounded():
    zigzag = [[2e7 * (-1) ** at, at] for at in range(400)]
    with pytest.raises(TooLarge, match="vertices"):
        parse_feature({"type": "LineString", "coordinates": zigzag, "crs": "EPSG:3857"})


def test_a_geopackage_of_several_layers_needs_one_named(tmp_path):
    path = tmp_path / "two layers?.gpkg"
    TOWNS.to_file(path, layer="towns")
    geopandas.GeoSeries([shapely.box(0, 0, 2, 2)], crs=4326).to_file(path, layer='a "box"')
    with pytest.raises(BadRequest, match='a "box", towns; name one'):
        parsed(path)
    assert cells(f'{path}:a "box"') == 9
    assert parsed(f"{path}|layername=towns").names == ["Münchberg", "Łódź"]
    path.write_bytes(path.read_bytes()[:20000])
    with pytest.raises(BadRequest, match="not a readable GeoPackage"):
        parsed(f"{path}:towns")


def test_a_region_without_a_shape_is_refused(tmp_path):
    shapes = [shapely.box(0, 0, 2, 2), None]
    regions = geopandas.GeoDataFrame({"name": ["Rhine", "Meuse"]}, geometry=shapes, crs=4326)
    for name in ("regions.gpkg", "regions.shp", "regions.geojson"):
        regions.to_file(tmp_path / name)
        with pytest.raises(BadRequest, match=r"feature 2 .*has no geometry"):
            parsed(tmp_path / name)


def test_a_geopackage_behind_a_link_has_its_saved_edits(tmp_path):
    TOWNS.to_file(path := tmp_path / "towns.gpkg", SPATIAL_INDEX="NO")
    (tmp_path / "link.gpkg").symlink_to(path)
    with contextlib.closing(sqlite3.connect(path)) as editor:
        editor.executescript("PRAGMA journal_mode=WAL; UPDATE towns SET city='Hof' WHERE fid=1")
        assert parsed(tmp_path / "link.gpkg").names == ["Hof", "Łódź"]


def test_a_geopackage_may_be_on_a_rotated_pole(tmp_path):
    rotated = shapely.to_wkb(TOWNS.to_crs(EURO_CORDEX).geometry.to_numpy())
    system = pyproj.CRS(EURO_CORDEX).to_wkt()
    pyogrio.raw.write(tmp_path / "a.gpkg", rotated, [], [], geometry_type="Point", crs=system)
    assert parsed(tmp_path / "a.gpkg").coordinates[0] == pytest.approx([50.19, 11.79])


def test_only_the_columns_that_are_needed_are_sent(tmp_path):
    TOWNS.to_file(tmp_path / "towns.shp")
    for form in (TOWNS, tmp_path / "towns.shp"):
        features = sent({"reduce": {"area": "mean", "by": "seen"}}, form)["feature"]["features"]
        assert features[1]["properties"] == {"name": "Łódź", "seen": 1}
        with pytest.raises(BadRequest, match="no column ID; it has admin_name, city, seen"):
            sent({"reduce": [{"area": "mean", "by": "ID"}]}, form)


def test_a_frames_index_names_its_points():
    assert parsed(TOWNS.set_index("city")).names == ["Münchberg", "Łódź"]
    assert parsed(TOWNS.assign(city=["Hof", None])).names == ["Hof", ""]


def named_shapefile(folder, name, encoding, page, language_driver):
    with shapefile.Writer(folder / "towns", encoding=encoding) as writer:
        writer.field("ADM1NAME", "C")
        writer.field("STN_NAME", "C")
        writer.point(10, 50)
        writer.record("province", name)
    (folder / "towns.cpg").write_text(page)
    table = bytearray((folder / "towns.dbf").read_bytes())
    table[29] = language_driver
    (folder / "towns.dbf").write_bytes(table)
    return folder / "towns.shp"


@pytest.mark.parametrize(
    ("name", "encoding", "page", "language_driver"),
    [
        ("Münchberg", "latin-1", "", 0x57),
        ("Москва", "cp1251", "", 0xC9),
        ("東京", "cp932", "", 0x13),
        ("Alcalá", "latin-1", "88591", 0),
        ("Łódź", "iso8859-2", "ISO 8859-2\r\n", 0x57),
        ("Łódź", "cp1250", "ANSI 1250", 0),
        ("Łódź", "utf-8", "65001", 0x57),
        ("Łódź", "utf-8", "", 0),
    ],
)
def test_a_shapefiles_names_are_in_their_own_letters(
    tmp_path, name, encoding, page, language_driver
):
    assert parsed(named_shapefile(tmp_path, name, encoding, page, language_driver)).names == [name]


@pytest.mark.parametrize("page", ["", "UTF-8", "System"])
def test_names_in_an_unstated_encoding_are_refused(tmp_path, page):
    with pytest.raises(BadRequest, match=r"write the names' encoding"):
        parsed(named_shapefile(tmp_path, "Münchberg", "latin-1", page, 0))


def test_the_line_that_mending_leaves_is_ignored():
    spiked = shapely.Polygon([(4, 44), (6, 44), (6, 46), (9, 49), (6, 46), (4, 46)])
    assert cells(shapely.make_valid(spiked)) == 9


def test_quoted_coordinates_and_an_unused_nan_are_read(tmp_path):
    point = {"type": "Point", "coordinates": ["2.35", " +48.86"]}
    feature = {"type": "Feature", "geometry": point, "properties": {"depth": float("nan")}}
    (tmp_path / "point.geojson").write_text(json.dumps(feature))
    circle = {"type": "circle", "center": ["48.86", "2.35"], "radius": "1"}
    for form in (tmp_path / "point.geojson", circle):
        assert parsed(form).coordinates.tolist() == [[48.86, 2.35]]


def folded(shape):
    return shapely.transform(shape, lambda xy: (xy + 180) % 360 - 180)


def test_an_uncut_outline_crosses_the_date_line_with_its_holes():
    holes = shapely.box(182.5, -18.5, 184.5, -16.5) | shapely.Point(180, -12).buffer(1.5)
    island = shapely.Point(180.1, -17).buffer(8) - holes
    assert cells(folded(island)) == cells(island) == 185


def test_an_uncut_track_crosses_the_date_line():
    track = shapely.LineString([(140, 35), (175, 45), (185, 47), (238, 38)])
    assert parsed(folded(track)).coordinates[:, 1].tolist() == [140, 175, 185, 238]


@pytest.mark.parametrize(
    ("feature", "way_on"),
    [
        (shapely.box(177, -20, -178, -15), "date line, write 182 for -178"),
        (shapely.box(350, 40, 10, 50), "Greenwich, write 370 for 10"),
        (shapely.LineString([(177, 0), (-178, 1)]), "add a vertex at -0.5"),
        ({"type": "polygon", "shape": [[0, 177], [0, -178], [5, -178], [5, 177]]}, "182"),
        ({"type": "trajectory", "points": [[0, 177], [0, -178]]}, "182"),
        ({"type": "boundingbox", "points": [[0, 177], [5, -178]]}, "western corner first"),
    ],
)
def test_an_edge_that_could_go_either_way_is_refused(feature, way_on):
    with pytest.raises(BadRequest, match=way_on):
        parse_feature(sent({}, feature)["feature"])


@pytest.mark.parametrize(
    ("feature", "columns"),
    [
        (shapely.box(177, 0, 182, 1), 6),
        (shapely.box(-180, 0, 180, 1), 360),
        (shapely.box(-180, 0, 179.75, 1), 360),
        (shapely.box(0, 0, 359, 1), 360),
        (shapely.box(-10, 0, 190, 1), 201),
        (shapely.Polygon([(-170, 0), (0, 0), (170, 0), (170, 1), (-170, 1)]), 341),
        ({"type": "boundingbox", "points": [[0, -170], [1, 170]]}, 341),
    ],
)
def test_wide_areas_that_leave_no_doubt_are_taken_as_written(feature, columns):
    assert cells(feature) == 2 * columns


@pytest.mark.parametrize(("system", "cause"), [(-1, "undefined Cartesian"), (7, "does not define")])
def test_a_geopackage_in_an_undefined_system_is_not_taken_for_degrees(tmp_path, system, cause):
    TOWNS.to_file(path := tmp_path / "plot.gpkg")

    def assign(system):
        with contextlib.closing(sqlite3.connect(path)) as database, database:
            database.execute("UPDATE gpkg_geometry_columns SET srs_id = ?", (system,))

    assign(system)
    with pytest.raises(BadRequest, match=cause):
        parsed(path)
    assign(0)  # which the standard reserves for degrees
    assert parsed(path).coordinates.tolist() == [[50.19, 11.79], [51.76, 19.46]]


@pytest.mark.parametrize("system", [3031, 3995])
@pytest.mark.parametrize("seed", range(12))
def test_a_ring_in_degrees_around_a_pole_encloses_it(system, seed):
    rng = np.random.default_rng(seed)
    basin = shapely.Point(rng.uniform(-5e5, 5e5, 2) * (seed > 1)).buffer(2e6, quad_segs=500)
    lake = shapely.Point(rng.uniform(-4e5, 4e5, 2)).buffer(8e5, quad_segs=500)
    rings = [basin.exterior, lake.exterior][: 1 + seed % 2]
    to_degrees = pyproj.Transformer.from_crs(system, 4326, always_xy=True).transform
    drawn = [np.array(to_degrees(*ring.xy)).T[:: rng.choice([1, -1])] for ring in rings]
    west = rng.choice([-180, 0, -60])  # where the file's longitudes start again
    for ring in drawn:
        ring[:, 0] = (ring[:, 0] - west) % 360 + west
    feature = parsed({"type": "Polygon", "coordinates": [ring.tolist() for ring in drawn]})
    north, east = np.arange(60.5, 90) - 150 * (system == 3031), np.arange(360.0)
    places = shapely.points(*to_degrees(*np.meshgrid(east, north), direction="INVERSE"))
    area = shapely.Polygon(rings[0], rings[1:])
    clear = shapely.distance(area.boundary, places) > 500
    assert np.array_equal(covers(feature, north, east)[clear], area.contains(places)[clear])


def test_a_ring_that_may_or_may_not_enclose_a_pole_is_refused():
    def polygon(*ring):
        return {"type": "polygon", "shape": list(ring)}

    with pytest.raises(BadRequest, match="may or may not enclose the pole"):
        parsed(polygon([-75, -135], [-80, -45], [-70, 45], [-78, 135]))
    along = [[70, east] for east in range(-180, 181, 10)]
    assert cells(polygon(*along)) == 21 * 360
    assert cells(polygon([60, -180], *along, [60, 180])) == 11 * 360


@pytest.mark.parametrize(
    ("table", "names", "ids"),
    [
        ({"id": ["007", "8"], "city": ["Ulm", "Ulm"]}, "city", "id"),
        ({"Name": ["a", "b"], "country_id": [1, 2], "PolicyNo": [5, 6]}, "Name", "PolicyNo"),
        ({"town": ["Ulm", "Ulm"], "value": [1.5, 2.5], "asset": ["x", "y"]}, "town", "asset"),
        ({"asset": ["x", "y"], "town": ["Ulm", "Hof"]}, "town", "asset"),
        ({"zip_code": [1, 2], "name": ["a", "b"], "staff": [3, 4]}, "name", None),
        ({"value": [1.5, 2.5], "asset_id": [31, 32]}, "asset_id", None),
    ],
)
def test_points_keep_their_ids_in_every_kind_of_file(tmp_path, table, names, ids):
    frame = geopandas.GeoDataFrame(table, geometry=TOWNS.geometry)
    files = [tmp_path / f"assets.{suffix}" for suffix in ("gpkg", "shp", "geojson", "csv")]
    for path in files[:-1]:
        frame.to_file(path)
    frame.drop(columns="geometry").assign(lat=1, lon=2).to_csv(files[-1], index=False)
    for points in map(parsed, [frame, *files]):
        assert points.names == list(map(str, table[names]))
        assert points.ids == (ids and list(map(str, table[ids])))


def test_a_shapefile_that_was_edited_in_place_has_only_its_present_shapes(tmp_path):
    TOWNS.to_file(path := tmp_path / "towns.shp")
    shapes, index = bytearray(path.read_bytes()), bytearray(path.with_suffix(".shx").read_bytes())
    index[100:104] = (len(shapes) // 2).to_bytes(4)  # The first town is moved, and saved anew.
    shapes += shapes[100:112] + np.array([12.0, 50.0], "<f8").tobytes()
    shapes[24:28] = (len(shapes) // 2).to_bytes(4)
    path.write_bytes(shapes)
    path.with_suffix(".shx").write_bytes(index)
    assert parsed(path).coordinates.tolist() == [[50, 12], [51.76, 19.46]]
    table = bytearray(path.with_suffix(".dbf").read_bytes())
    table[int.from_bytes(table[8:10], "little")] = ord("*")
    path.with_suffix(".dbf").write_bytes(table)
    assert geopandas.read_file(path).city.tolist() == parsed(path).names == ["Łódź"]
    assert parsed(path).coordinates.tolist() == [[51.76, 19.46]]


@pytest.mark.parametrize("encoding", ["utf-8", "cp1252"])
def test_a_shapefiles_titles_are_in_its_encoding(tmp_path, encoding):
    basins = geopandas.GeoDataFrame({"Gewässer": ["Rhône"]}, geometry=[shapely.box(4, 43, 8, 47)])
    basins.set_crs(4326).to_file(tmp_path / "basins.shp", encoding=encoding)
    [basin] = load_feature(tmp_path / "basins.shp", ["Gewässer"])["features"]
    assert basin["properties"] == {"Gewässer": "Rhône"}
