"""A station table's titles, as people punctuate and abbreviate them."""

import pytest

from cubelake.client.inputs.stations import read_stations
from cubelake.errors import BadRequest

LIMA, NEW_YORK = [-12.05, -77.04], [40.7, -74.0]


def place(titles, cells):
    rows = [(1, ["name", *titles.split(";")]), (2, ["station", *cells.split(";")])]
    try:
        return read_stations(rows, "stations.csv")["points"][0]
    except BadRequest as error:
        return str(error)


@pytest.mark.parametrize(
    "titles",
    [
        "Latitude - N;Longitude - E",
        "Latitude- North;Longitude- East",
        "Latitude - degrees north;Longitude - degrees east",
        "Lat [deg N] - WGS84;Lon [deg E]-WGS84",
        "Latitude North - decimal degrees;Longitude East - decimal degrees",
        "Latitude - south negative;Longitude - east positive",
        "Lat (+ N, - S);Lon (W -ve)",
        "Lat (S = -);Longitude - for west",
    ],
)
def test_a_dash_between_words_is_no_minus(titles):
    assert place(titles, "-12.05;-77.04") == LIMA


@pytest.mark.parametrize("title", ["Longitude - W", "Lon (°W) - WGS84", "westl. Länge"])
def test_a_title_that_names_the_west_counts_westwards(title):
    assert place(f"Breite;{title}", "40.7;74.0") == NEW_YORK


@pytest.mark.parametrize("titles", ["Latitude -N;Longitude -E", "Lat (North -);Lon (East -)"])
def test_a_hyphen_alone_does_not_make_the_north_negative(titles):
    assert "not certain which way" in place(titles, "-12.05;-77.04")


@pytest.mark.parametrize(
    "titles",
    ["Y_LAT;X_LONG", "Lat_Y;Long_X", "nördl. Breite;östl. Länge", "Breite (°N);Länge (°O)"],
)
def test_abbreviated_titles_are_read(titles):
    assert place(titles, "-12.05;-77.04") == LIMA


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="these sound tables are refused")
@pytest.mark.parametrize("titles", ["M_LAT;M_LON", "Lat;Station Long"])
def test_a_prefix_does_not_hide_a_coordinate(titles):
    assert place(titles, "-12.05;-77.04") == LIMA
