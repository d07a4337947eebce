"""A station table's titles are on a short list, or are named by the caller."""

import pandas as pd
import pytest

from cubelake.client.inputs.columns import Named
from cubelake.client.inputs.features import load_feature
from cubelake.client.inputs.stations import read_csv
from cubelake.errors import BadRequest

LIMA = [-12.05, -77.04]


def places(text, latitude=None, longitude=None):
    return read_csv(text, "stations.csv", Named(None, latitude, longitude))["points"]


@pytest.mark.parametrize(
    "titles",
    [
        "lat;long",
        "Latitude (°N);Longitude (°E)",
        "Lat [deg N];Lon [deg E]",
        "Lat (degs);Lon",
        "Latitude (decimal degrees, WGS84);Longitude in degrees",
        "LAT_DD;LON_DD",
        "decimalLatitude;decimalLongitude",
        "station_lat;station_lng",
        "Breite;Länge",
        "y;x",
    ],
)
def test_listed_titles_are_read_in_any_case(titles):
    for spelling in titles, titles.upper(), titles.lower():
        assert places(f"{spelling}\n-12.05;-77.04") == [LIMA]


@pytest.mark.parametrize(
    "titles", ["Lat (°S);Lon (°W)", "lat_degrees_south;lon_degrees_west", "Lat (degs S);Lon (ºW)"]
)
def test_a_unit_may_count_southwards_and_westwards(titles):
    text = f"{titles}\n12.05;77.04"
    assert places(text) == places(text, *titles.split(";")) == [LIMA]


@pytest.mark.parametrize(
    "titles",
    [
        "Latitude - N;Longitude - E",
        "Latitude -N;Longitude -E",
        "Lat (+ N, - S);Lon (W -ve)",
        "Lat (deg) -S;Lon (deg) -W",
        "Lat (deg, S<0);Lon (deg, W < 0)",
        "Lat (non-negative N);Lon",
        "Lat;Lon (never west)",
        "Lat;Lon (west positive)",
        "Lat;Longitude West",
        "Lat;Longitud (°O)",
        "Lat (°S);Lon (°W)",
        "lat(s);lon",
        "LAT_DEGS;LON_DEGW",
        "S_LAT;S_LON",
        "Y_LAT;X_LONG",
        "nördl. Breite;östl. Länge",
        "Lat (DD.MMSS);Lon (DD.MMSS)",
        "Latitude (radians);Longitude (radians)",
        "Latitude (°E);Longitude (°N)",
        "lat;long_term_value",
        "up;across",
    ],
)
def test_other_titles_are_refused_until_they_are_named(titles):
    with pytest.raises(BadRequest, match="--latitude and --longitude"):
        places(text := f"{titles}\n-12.05;-77.04")
    assert places(text, *titles.split(";")) == [LIMA]


@pytest.mark.parametrize(
    "text", ["lat,wind,lon,to\n48,S,2,W", "lat,lon,min\n48,2,7", "lat,lon,latitude\n48,2,9"]
)
def test_named_columns_are_taken_whatever_stands_beside_them(text):
    with pytest.raises(BadRequest, match="--latitude"):
        places(text)
    assert places(text, "LAT", "lon") == [[48, 2]]


@pytest.mark.parametrize("others", ["lat_s,lon_w", "lat (south),lon (west)", "gps_lat,gps_lon"])
def test_an_unlisted_title_is_never_taken_and_keeps_x_and_y_from_being_taken(others):
    assert places(f"{others},site_lat,site_lon\n1,1,48,2") == [[48, 2]]
    with pytest.raises(BadRequest, match="--latitude"):
        places(f"{others},y,x\n1,1,48,2")


def test_columns_can_be_named_in_every_kind_of_table(tmp_path):
    frame = pd.DataFrame({"id": ["Lima"], "lat": [1], "up": LIMA[:1], "across": LIMA[1:]})
    frame.to_csv(tmp_path / "a.csv", index=False)
    frame.to_parquet(tmp_path / "a.parquet")
    frame.to_excel(tmp_path / "a.xlsx", index=False, startrow=2)
    for table in frame, *tmp_path.iterdir():
        feature = {"type": "timeseries", "points": table, "latitude": "up", "longitude": "across"}
        assert load_feature(feature) == {"type": "timeseries", "points": [LIMA], "names": ["Lima"]}
        for title, cause in ("down", "'down'.*begins with 'id, ?lat"), ("across", "both"):
            with pytest.raises(BadRequest, match=cause):
                load_feature(feature | {"latitude": title})


@pytest.mark.parametrize(
    ("text", "cause"),
    [
        ("A,48,2\nname,lat,lon\nZ,40,3", "line 1: .* above the header"),
        ("name,lat,lon\nA,48,2\nB,40,3\nMean,44,2.5", "line 4: .* row of totals"),
    ],
)
def test_no_row_with_coordinates_is_skipped(text, cause):
    with pytest.raises(BadRequest, match=cause):
        places(text)


@pytest.mark.parametrize(
    "text",
    [
        "# lat,lon\n-12.05,-77.04",  # as numpy.savetxt writes it
        "lat,lon\ndegN,degE\n-12.05,-77.04",
        ",°S,°W\nname,lat,lon\nLima,12.05,77.04",
    ],
)
def test_a_header_may_be_a_comment_or_have_its_units_beside_it(text):
    assert places(text) == [LIMA]


@pytest.mark.parametrize(
    "text",
    [
        "x,y,XLAT,XLONG\n3,4,-12.05,-77.04",
        "x,y,lats,lons\n3,4,-12.05,-77.04",
        "x,y,GPSLatitude,GPSLongitude\n3,4,-12.05,-77.04",
        "lat,lon,hemisphere\n12.05,77.04,SW",
        "lat,lon,hemisphere\n12.05,-77.04,Southern",
        "lat,N/S,lon,E/W\n12.05,S,77.04,W\n0,-,0,-",
    ],
)
def test_a_table_whose_other_columns_may_place_it_elsewhere_is_refused(text):
    with pytest.raises(BadRequest, match="--latitude"):
        places(text)


@pytest.mark.parametrize(
    "remark",
    [
        "Longitudes in degrees west",
        "# longitude is positive west, negative east",
        "West positive",
        "All values are west longitude",
        "Units: °N and °W",
        "Latitudes are south",
    ],
)
def test_a_line_above_that_may_mirror_the_stations_is_refused(remark):
    with pytest.raises(BadRequest, match="line 1: this may say which way"):
        places(f"{remark}\nlat;lon\n12.05;77.04")
    assert places(f"{remark}\nlatitude (°S);longitude (°W)\n12.05;77.04") == [LIMA]
    assert places(f"{remark}\nlat;lon\n12.05 S;77.04 W") == [LIMA]
    assert places(f"{remark}\nlat;lon\n-12.05;-77.04", "lat", "lon") == [LIMA]


@pytest.mark.parametrize(
    "remark", ["Stations of the south west", "From 80°W to 70°W", "West longitudes are negative"]
)
def test_other_lines_above_may_speak_of_the_west(remark):
    assert places(f"{remark}\nlat;lon\n-12.05;-77.04") == [LIMA]
