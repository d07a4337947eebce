"""Station tables whose formats, signs and last rows could put a station in the wrong place."""

import openpyxl
import pytest

from cubelake.client.inputs.features import load_feature
from cubelake.errors import BadRequest


def assert_read_as(path, points):
    assert load_feature(path)["points"] == points


@pytest.mark.parametrize(
    "form", ['0.00"°E";-0.00"°E"', '0.00"°E";0.00"°W"', "#,##0.00_);[Red](#,##0.00)", "0.00E+00"]
)
def test_a_cell_format_keeps_a_station_on_the_side_that_it_shows(tmp_path, form):
    book = openpyxl.Workbook()
    for row in (["name", "lat", "lon"], ["New York", 40.71, -74.01], ["Paris", 48.86, 2.35]):
        book.active.append(row)
    book.active["C2"].number_format = book.active["C3"].number_format = form
    book.save(path := tmp_path / "a.xlsx")
    assert_read_as(path, [[40.71, -74.01], [48.86, 2.35]])


def test_a_title_may_have_an_ordinal_sign_for_degrees(tmp_path):
    (path := tmp_path / "a.csv").write_text("name,Lat (ºS),Lon (ºW)\nSantiago,33.4,70.6", "utf-8")
    assert_read_as(path, [[-33.4, -70.6]])


@pytest.mark.parametrize(
    ("text", "cause"),
    [
        ("name,lat(s),lon\nSantiago,33.4,-70.6", "--latitude"),
        (
            "owner,name,lat,lon\nA,Nord,49.92,2.3\nB,Sud,49.87,2.29\nTotal,Mid,49.89,2.3",
            "totals",
        ),
    ],
)
def test_what_may_mean_two_things_is_refused(tmp_path, text, cause):
    (path := tmp_path / "a.csv").write_text(text)
    with pytest.raises(BadRequest, match=cause):
        load_feature(path)


@pytest.mark.parametrize("form", ['0.00" West"', '0.00" deg W"', '0.00"ºW"'])
def test_a_cell_format_may_spell_its_side_out(tmp_path, form):
    book = openpyxl.Workbook()
    for row in (["name", "lat", "lon"], ["New York", 40.71, 74.01]):
        book.active.append(row)
    book.active["C2"].number_format = form
    book.save(path := tmp_path / "a.xlsx")
    assert_read_as(path, [[40.71, -74.01]])


@pytest.mark.parametrize("latitude", ["48d30m00s", "48°30'00s"])
def test_a_latitude_that_ends_in_seconds_is_not_south(tmp_path, latitude):
    (path := tmp_path / "a.csv").write_text(f"name,lat,lon\nParis,{latitude},2.35", "utf-8")
    assert_read_as(path, [[48.5, 2.35]])


@pytest.mark.parametrize("shared", ["Somme", "Total"])
def test_the_last_station_is_kept_if_all_rows_begin_with_one_word(tmp_path, shared):
    places = {"Nord": [49.92, 2.3], "Sud": [49.87, 2.29], "Centre": [49.89, 2.3]}
    rows = [f"{shared},{name},{north},{east}" for name, (north, east) in places.items()]
    (path := tmp_path / "a.csv").write_text("\n".join(["group,name,lat,lon", *rows]))
    assert_read_as(path, list(places.values()))


@pytest.mark.parametrize(
    ("titles", "place"),
    [
        ("Lat (degs S),Lon (degs W)", [-33.4, -70.6]),
        ("Lat (degs),Lon", [33.4, 70.6]),
    ],
)
def test_a_title_is_read_as_its_writer_meant_it(tmp_path, titles, place):
    (path := tmp_path / "a.csv").write_text(f"name,{titles}\nA,33.4,70.6")
    assert_read_as(path, [place])


@pytest.mark.parametrize("last", ["Total,NA,NA,NA", "Total,,,3e+05"])
def test_a_closing_total_is_skipped_though_its_cells_have_letters(tmp_path, last):
    (path := tmp_path / "a.csv").write_text(f"name,lat,lon,n\nA,48,2,1\nB,40,3,2\n{last}")
    assert_read_as(path, [[48, 2], [40, 3]])


@pytest.mark.parametrize(
    ("form", "longitudes"),
    [
        ('[$-409]0.00"°W";0.00"°E"', None),
        ('[>=0]0.00"°W";0.00"°E"', None),
        ('[<0]0.00"°E";0.00"°W"', None),
        ('[>180]0.00"°W";0.00"°E"', None),
        ('0.00"°E";"\u2212"0.00"°W"', None),
        ('0.00" Ouest"', None),
        ('0.00"°W"', None),
        ("-0.00", None),
        ('[$-409]0.00"°E";[Red]0.00"°E"', [74, -30]),
    ],
)
def test_a_cell_format_that_may_show_another_side_is_refused(tmp_path, form, longitudes):
    book = openpyxl.Workbook()
    for row in (["name", "lat", "lon"], ["A", 40, 74], ["B", 50, -30]):
        book.active.append(row)
    book.active["C2"].number_format = book.active["C3"].number_format = form
    book.save(path := tmp_path / "a.xlsx")
    if longitudes:
        assert_read_as(path, [[40, longitudes[0]], [50, longitudes[1]]])
    else:
        with pytest.raises(BadRequest, match=r"row [23]: 'lon' .* format it as a plain number"):
            load_feature(path)
