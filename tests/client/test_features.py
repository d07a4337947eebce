"""Features and requests in the forms that users hold them."""

import json
import zipfile
from datetime import date

import numpy as np
import pyproj
import pytest
import shapefile
import shapely

from cubelake import BadRequest
from cubelake.client.inputs.gridfiles import read_grid_file
from cubelake.client.inputs.requests import encode_query
from cubelake.geometry import parse_feature
from cubelake.model.field import GridSpec

WGS84 = pyproj.CRS(4326).to_wkt("WKT1_ESRI")
HOLED = shapely.box(0, 40, 10, 50).difference(shapely.box(2, 42, 4, 44))


def sent(request, feature=None):
    return json.loads(encode_query(request, False, feature))["request"]


def parsed(feature):
    return parse_feature(sent({}, feature)["feature"])[0]


def stations(tmp_path, text):
    (tmp_path / "stations.csv").write_bytes(text.encode())
    return parsed(tmp_path / "stations.csv")


@pytest.mark.parametrize(
    "text",
    [
        "name,lat,lon\nZürich,47.5,8.25\nLima,-12,-77.5\n",
        "\ufeffStation;Latitude;Longitude\r\nZürich;47,5;8,25\r\n;;\r\nLima;-12;-77,5\r\n;;\r\n",
        "sep=;\nStations, by lat and lon\n\nName;Breite;Länge\nZürich;47,5;8,25\nLima;-12;-77,5",
        "ID\tLon (°E)\tLat (°N)\tStation Name\n1\t8.25\t47.5\tZürich\n2\t\u221277.5\t-12\tLima\n",
        'name, lat, lng,\rZürich, "47,5", "8,25",\r# checked\rLima, -1.2E+01, -77.50,\r',
        "name;lat;lon\nZürich;47°30'N;8°15\u20320\u2033E\nname;lat;lon\nLima;12 S;77.5°W\n",
        "STAID,STANAME,CN,LAT,LON\n1,Zürich ,CH,+47:30:00,+008:15:00\n2,Lima,PE,-12:00:00,-77:30\n",
        "Stations_id;Stationshoehe;geoBreite;geoLaenge;Stationsname\n1;4;47.5;8.25;Zürich\n"
        "2;9;-12;-77.5;Lima\n",
        "admin_name,city_ascii,lat,lng,city\nZH,Z,47 30 N,8d15m,Zürich\nL,L,12 0 0 S,-77.5,Lima",
        "id,country_name,site,site_type,lat,lon\n1,CH,Zürich,a,47.5,8.25\n2,PE,Lima,b,-12,-77.5",
        "Assets by latitude,and longitude\nname,lat,lon\nZürich,47.5\u02daN,8.25\nLima,-12,-77.5\n",
        'name,lat,lon,,\n="Zürich",47.5,8.25,,see 12\n#note\n"=""Lima""",-12,-77.5,,12\n',
        "name,Breite,Länge,x,y\nZürich,47.5,8.25,6e5,2e5\nLima,-12,-77.5,7e5,1e5",
        "name,site_lat,site_long,lat_error\nZürich,47.5,8.25,low\nLima,-12,-77.5,high",
        "name,lat,N/S,lon,E/W\nZürich,47.5,N,8.25,E\nLima,-12,S,-77.5,W",
        "name,region,lat,lon\nZürich,South,47.5,8.25\nLima,North,-12,-77.5",
        "X,Y,city\n8.25,47.5,Zürich\n-77.5,-12,Lima\n",
    ],
)
def test_spreadsheet_forms_read_like_a_clean_file(tmp_path, text):
    points = stations(tmp_path, text)
    assert points.names == ["Zürich", "Lima"]
    assert points.coordinates.tolist() == [[47.5, 8.25], [-12, -77.5]]


@pytest.mark.parametrize(
    ("text", "cause"),
    [
        ("name,lat,lon\nParis,48,2\nTokyo,139.7,35.7\n", "line 3.*swapped"),
        ("name,lat,lon\nParis,2E,48N\n", "line 2.*swapped"),
        ("name,lat,lon\nParis,48,86,2,35\n", "line 2: more columns"),
        ("lat,lon,,\n48,86,2,35\n", "line 2: more columns"),
        ("name,lat,lon\nParis,48,2\n#N/A,#N/A,#N/A\n", "line 3: 'lat' is '#N/A'"),
        ("id,lat,lon\n#1,48,2\n#2,,\n", "line 3: 'lat' is empty"),
        ('lat,lon,name\n1,2,A\n3,4,"12 inch\n5,6,C\n', "line 3: a quote is never closed"),
        ("id,lat,lon\n1.23457E+11,48,2\n", "line 2: a spreadsheet has rounded the id"),
        ("id,x,y\n1,356000,5645000\n", "5645000 .* in metres"),
        ("name,lat,lon\nParis,,2\n", "line 2: 'lat' is empty"),
        ("name,lat,lon\nParis,n/a,2\n", "'n/a'"),
        ("name,lat,lon\nParis,48.5 30,2\n", "'48.5 30'"),
        ("name,lat,lon\nParis,48:61,2\n", "'48:61'"),
        ("Paris,48,2\n", "header row"),
        ("name,lat,N/S,lon,E/W\nLima,12.05,S,77.04,W\n", "hemisphere of 'lat'.* 12.05 S"),
        ("lat,lon,name,EW\n40.7,74,New York,West\n", "column 4 .* hemisphere of 'lon'"),
        ("name,Lat,,Lon,\n,deg,min,deg,min\nTower,48,52,2,41\n", "column 3 .* minutes of 'Lat'"),
        ("Lat,Lon,Lat min,Lon min\n48,2,52,41\n", "minutes of 'Lat'"),
        ("Lat (DD.MMSS),Lon (DD.MMSS)\n48.5136,2.21\n", "--latitude"),
        ("Latitude (radians),Longitude (radians)\n0.85,0.04\n", "--latitude"),
        ("lat,lon\nrad,rad\n0.85,0.04\n", "not in degrees"),
        ("lat,Longitude (°W)\n40.7,-74\n", "which way 'Longitude .°W.' counts"),
        ("lat,Longitud (°O)\n40.4,3.7\n", "--latitude"),
        ("Latitude (°E),Longitude (°N)\n2.35,48.86\n", "--latitude"),
        ("y,x,lat_nearest,lon_nearest\n48,2,48.1,2.1\n", "--latitude"),
        ("lat_error,lon_error\n0.1,0.1\n", "header row"),
        ("lat,long_term_value\n48,30\n", "--latitude"),
        ("name,lat,lon,height,note\nParis,48,86,2,35,,\n", "line 2: more columns"),
        ("name,lat,lon\nA,1.1,2.2\nB,3.3,4.4\nYhteensä,4.4,6.6\n", "line 4: .* row of totals"),
        ("name,lat,lon\nShell,52,4\nTotal,48.9,2.2\n", "line 3: .* row of totals"),
        (
            "name,lat,lon\n,[deg],°E\nZürich,47.5,8.25\nLima,-12,-77.5\nTotal,35.5,-69.25\n",
            "row of totals",
        ),
        (
            "name,Station's latitude,Station's longitude\nZürich,47.5,8.25\nLima,-12,-77.5\n",
            "--latitude",
        ),
        ("Name(s),Latitude(s),Longitude(s)\nZürich,47.5,8.25\nLima,-12,-77.5\n", "--latitude"),
        (
            "name,Lat (S negative),Longitude (negative for west)\nZürich,47.5,8.25\nLima,-12,-77.5",
            "--latitude",
        ),
        ("name,Lat (-S),LON_W84\nZürich,47.5,8.25\nLima,-12,-77.5", "--latitude"),
        ("name,Lat (+N/-S),Lon (west positive)\nZürich,47.5,-8.25\nLima,-12,77.5", "--latitude"),
        ("name,S_LAT,S_LON\nZürich,47.5,8.25\nLima,-12,-77.5", "--latitude"),
        (
            "name,Latitude (d:m:s),Longitude (D M S)\nZürich,+47:30:00,8 15 00\nLima,-12:00,-77 30",
            "--latitude",
        ),
        (
            "name,lat,lon\n,degrees_north,degrees_west\nZürich,47.5,-8.25\nLima,-12,77.5",
            "--latitude",
        ),
        ("name,Latitude,Longitude Ouest\nZürich,47.5,8.25 E\nLima,-12,77.5", "--latitude"),
        ("name,y,x,long_term_value\nZürich,47.5,8.25,30\nLima,-12,-77.5,125", "--latitude"),
        (
            "name,Breite,Länge,lat_wgs84,lon_wgs84\nZürich,9,20,47.5,8.25\nLima,8,30,-12,-77.5",
            "--latitude",
        ),
        (
            "name,y,x,lat_error,lon_error\nZürich,47.5,8.25,0.1,0.1\nLima,-12,-77.5,0.2,0.2",
            "--latitude",
        ),
        (
            "name,gps_lat,gps_lon,lat_error,x,y\nZürich,47.5,8.25,1,2,3\nLima,-12,-77.5,4,5,6",
            "--latitude",
        ),
        (
            "name;lat;lon\nZürich;47,5;8,25\nLima;-12;-77,5\nGesamtergebnis;35,5;-69,25",
            "row of totals",
        ),
        (
            "name,decimalLatitude,Longitude (deg W)\nZürich,47.5,-8.25\nLima,-12,77.5\n",
            "--latitude",
        ),
        ("name,lat,lon\n", "no stations"),
        ("lat,lon,latitude\n1,2,3\n", "'lat' and 'latitude'"),
    ],
)
def test_doubtful_station_files_are_refused_by_line(tmp_path, text, cause):
    with pytest.raises(BadRequest, match=cause):
        stations(tmp_path, text)


def test_stations_serve_other_point_features(tmp_path):
    stations(tmp_path, "name,lat,lon\nLima,-12,-77\n")
    profile = parsed({"type": "verticalprofile", "points": tmp_path / "stations.csv"})
    assert (profile.kind, profile.names) == ("verticalprofile", ["Lima"])
    circle = parsed({"type": "circle", "center": tmp_path / "stations.csv", "radius": 1})
    assert circle.coordinates.tolist() == [[-12, -77]]


def write_shapefile(path, projection=WGS84):
    with shapefile.Writer(path) as writer:
        writer.field("NAME", "C")
        writer.shape(HOLED)
        writer.record("basin")
    path.with_suffix(".prj").write_text(projection)
    return path.with_suffix(".shp")


def test_a_polygon_reads_the_same_from_every_source(tmp_path):
    shp = write_shapefile(tmp_path / "basin")
    with zipfile.ZipFile(tmp_path / "basin.zip", "w") as archive:
        for suffix in ("shp", "dbf", "prj"):
            archive.write(tmp_path / f"basin.{suffix}", f"data/BASIN.{suffix.upper()}")
    (tmp_path / "basin.geojson").write_text(shapely.to_geojson(HOLED))
    files = [str(shp), tmp_path / "basin.zip", tmp_path / "basin.geojson"]
    wrapped = [{"type": "shapefile", "file": shp}, {"type": "polygon", "shape": HOLED}]
    for source in [HOLED, shapely.to_geojson(HOLED), *files, *wrapped]:
        feature = parsed(source)
        outer, hole = np.split(feature.coordinates[:, ::-1], 2)
        assert shapely.Polygon(outer, [hole]).equals(HOLED)
        assert feature.ring_parts == bytes(8)


def test_a_shapefile_of_points_keeps_their_names(tmp_path):
    with shapefile.Writer(tmp_path / "towns") as writer:
        writer.field("Name", "C")
        writer.point(8.5, 47.4)
        writer.record("Zürich")
    assert parsed(tmp_path / "towns.shp").names == ["Zürich"]


def test_damaged_files_are_refused(tmp_path):
    with pytest.raises(BadRequest, match=r"utm\.shp is in a reference system"):
        parsed(write_shapefile(tmp_path / "utm", 'PROJCS["UTM_32N",'))
    shp = write_shapefile(tmp_path / "cut")
    shp.write_bytes(shp.read_bytes()[:150])
    for path in (shp, tmp_path / "absent.shp", tmp_path / "absent.geojson"):
        with pytest.raises(BadRequest, match=path.name):
            parsed(path)


def test_requests_as_text_files_and_python_values(tmp_path):
    (tmp_path / "request.yaml").write_text("param: 2t\ndate: 2020-01-31\n")
    for request in (
        "retrieve, PARAM=2t, date=2020-01-31",
        '{"param": "2t", "date": "2020-01-31"}',
        tmp_path / "request.yaml",
        {"param": "2t", "date": date(2020, 1, 31)},
    ):
        keys = sent(request, {"type": "position", "points": np.array([[1.5, 2]])})
        assert keys.pop("feature")["points"] == [[1.5, 2]]
        assert keys.keys() == {"param", "date"} and "2020-01-31" in str(keys["date"])


def test_two_features_are_refused():
    with pytest.raises(BadRequest, match="only one"):
        sent({"Feature": HOLED}, HOLED)


@pytest.mark.parametrize(
    "text",
    [
        "Cells,,\n,,\nlat,lon,area\n47.5,8.25,10e12\n  \n-12,0.1,20e12\n,,\n",
        "\ufeffsep=;\r\nLat;Lon;Area\r\n47,5;8,25;10e12\r\n-12;0,1;20e12\r\n",
        '"lat"\t"lon"\t"area"\n47.5\t8.25\t10e12\n-12\t0.1\t20e12',
    ],
)
def test_a_grid_file_as_spreadsheets_save_it(tmp_path, text):
    (tmp_path / "grid.csv").write_bytes(text.encode())
    columns = read_grid_file(tmp_path / "grid.csv", GridSpec("g", "unstructured_grid", 2))
    assert np.array(columns).tolist() == [[47.5, -12], [8.25, 0.1], [10e12, 20e12]]


def test_decimal_commas_between_commas_are_not_misread_as_a_grid(tmp_path):
    (tmp_path / "grid.csv").write_text("lat,lon\n47,5,8,25\n-12,5,0,1\n")
    with pytest.raises(BadRequest, match="more columns"):
        read_grid_file(tmp_path / "grid.csv", GridSpec("g", "unstructured_grid", 2))
