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


@pytest.mark.parametrize(
    "titles",
    [
        "Latitude (+/- N);Longitude (+/- E)",
        "Latitude +/- deg N;Longitude +/- deg E",
        "Latitud (°, sur negativo);Longitud (°, oeste negativo)",
        "Latitude (°, sul negativa);Longitude (°, leste positiva)",
        "Lat (deg \u2013S);Lon (deg \u2013W)",
        "Lat (deg) -S;Lon (deg) -W",
        "Lat N(+) S(-);Lon E(+) W(-)",
        "Lat (+N) (-S);Lon (+E -W)",
        "Lat (N+ S-);Lon (E+ W-)",
        "Lat deg S(-);Lon deg W(-)",
        "Lat (deg, S<0);Lon (deg, W < 0)",
        "Lat (deg);Lon w/ sign (deg)",
    ],
)
def test_a_title_that_explains_the_usual_signs_flips_none(titles):
    assert place(titles, "48.86;2.35") == [48.86, 2.35]


def test_both_signs_under_a_dash_and_a_side_are_refused():
    rows = [(1, ["Lat", "Lon (deg - W)"]), (2, ["-12.05", "-77.04"]), (3, ["48.86", "2.35"])]
    with pytest.raises(BadRequest, match="not certain which way"):
        read_stations(rows, "stations.csv")


@pytest.mark.parametrize("titles", ["M_LAT;M_LON", "Lat;Station Long"])
def test_titles_with_one_meaning_are_not_refused(titles):
    assert place(titles, "-12.05;-77.04") == LIMA


@pytest.mark.parametrize(
    "titles",
    [
        "Lat (non-negative N);Lon",
        "Lat (non-negative N);Lon (non-negative E)",
        "not positive S lat;Lon",
        "Lat (south is below zero);Lon",
        "Lat;Lon (west signed)",
        "Lat;Lon (never west)",
    ],
)
def test_a_sign_that_is_explained_in_unknown_words_is_not_guessed(titles):
    assert "not certain which way" in place(titles, "48.86;2.35")


@pytest.mark.parametrize("title", ["Gauge Longitude West", "Longitude West (NAD83)"])
def test_a_name_before_a_title_or_a_datum_after_it_leaves_its_side_plain(title):
    assert place(f"Gauge Latitude;{title}", "40.7;74.0") == NEW_YORK
