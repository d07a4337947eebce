"""A portfolio gives the same points as a DataFrame, a Parquet file, a workbook or a CSV."""

import re
import zipfile

import numpy as np
import openpyxl
import pandas as pd
import pytest

from cubelake.client.inputs.features import load_feature
from cubelake.errors import BadRequest
from cubelake.geometry import parse_feature
from tests.lake import Simulation

ASSETS = pd.DataFrame(
    {
        "asset_id": [1001, 1002, 1003],
        "City": ["Paris", "São Paulo", "Reykjavík"],
        "Latitude": [48.86, -23.55, 64.0],
        "Longitude": [2.35, -46.63, -2.5e-05],
    }
)
POINTS = ASSETS[["Latitude", "Longitude"]].values.tolist()
IDS = ["1001", "1002", "1003"]
CLEAN = {"type": "timeseries", "points": POINTS, "names": list(ASSETS.City), "ids": IDS}


def workbook(path, **sheets):
    book = openpyxl.Workbook()
    book.remove(book.active)
    for title, rows in sheets.items():
        sheet = book.create_sheet(title)
        for row in rows:
            sheet.append(row)
    book.save(path)
    return path


def rows_of(frame):
    return [list(frame.columns), *map(list, frame.itertuples(index=False))]


def test_every_form_gives_the_same_points_names_and_ids(tmp_path):
    ASSETS.to_csv(csv := tmp_path / "a.csv", index=False)
    ASSETS.to_parquet(parquet := tmp_path / "a.parquet")
    ASSETS.to_excel(excel := tmp_path / "a.XLSX", index=False, engine="openpyxl")
    narrow = ASSETS.astype({"Latitude": "float32", "asset_id": "float64", "City": "category"})
    for form in (ASSETS, ASSETS.set_index("asset_id"), narrow, csv, parquet, str(excel)):
        assert load_feature(form) == CLEAN
        named = load_feature({"type": "timeseries", "points": form, "name": "ASSET_ID"})
        assert named == {"type": "timeseries", "points": POINTS, "names": IDS}


def test_a_workbook_may_have_a_cover_a_title_blank_rows_text_numbers_and_a_total(tmp_path):
    header, paris, *others = rows_of(ASSETS)
    paris[2:] = "48,86", " 2°21'E "
    rows = [["Portfolio 2030"], [], header, paris, [], *others, ["Total", None, None, None]]
    path = workbook(tmp_path / "a.xlsx", Cover=[["Confidential"]], Assets=rows)
    assert load_feature(path) == CLEAN


@pytest.mark.parametrize("encoding", ["utf-8-sig", "utf-16", "utf-16-be"])
def test_text_may_be_utf_16(tmp_path, encoding):
    text = "\ufeff" * (encoding == "utf-16-be") + ASSETS.to_csv(sep="\t", index=False, decimal=",")
    (tmp_path / "a.txt").write_bytes(text.encode(encoding))
    assert load_feature(tmp_path / "a.txt") == CLEAN


def test_an_id_keeps_the_zeros_that_its_format_shows(tmp_path):
    book = openpyxl.load_workbook(path := workbook(tmp_path / "a.xlsx", A=rows_of(ASSETS)))
    book.active["A2"].number_format, book.active["F3"] = "000000", "a note beside the table"
    book.save(path)
    assert load_feature(path) == CLEAN | {"ids": ["001001", *IDS[1:]]}


def test_a_format_that_shows_a_hemisphere_gives_it(tmp_path):
    rows = rows_of(ASSETS.assign(Longitude=[2.35, 46.63, -2.5e-05]))
    book = openpyxl.load_workbook(path := workbook(tmp_path / "a.xlsx", A=rows))
    book.active["D3"].number_format = '0.00"°W"'
    book.active["C2"].number_format = book.active["C3"].number_format = '0.0"°N";0.0"°S"'
    book.save(path)
    assert load_feature(path) == CLEAN


@pytest.mark.parametrize("lost", [None, {"type": "Point", "coordinates": []}])
def test_an_asset_without_a_geometry_is_refused_by_name(lost):
    places = {"Depot": {"type": "Point", "coordinates": [2, 48]}, "Mill": lost}
    features = [
        {"type": "Feature", "properties": {"name": name}, "geometry": geometry}
        for name, geometry in places.items()
    ]
    with pytest.raises(BadRequest, match=r"feature 2 \('Mill'\) has no geometry"):
        parse_feature(load_feature({"type": "FeatureCollection", "features": features}))


def test_an_index_of_texts_names_the_points():
    assert load_feature(ASSETS.iloc[:, 2:].set_axis(list(ASSETS.City)))["names"] == CLEAN["names"]


def with_results(path, *results):
    """As if a program had saved these beside the formulas, in turn."""
    with zipfile.ZipFile(path) as archive:
        parts = {name: archive.read(name) for name in archive.namelist()}
    saved = iter(results)

    def formula(found):
        value = next(saved)
        kind = ' t="str"' * isinstance(value, str)
        return f"<c {found[1]}{kind}>{found[2]}<v>{value}</v></c>"

    with zipfile.ZipFile(path, "w") as archive:
        for name, content in parts.items():
            text = re.sub(r'<c (r="\w+")>(<f>[^<]*</f>).*?</c>', formula, content.decode())
            archive.writestr(name, text)
    return path


def test_formulas_count_only_if_they_were_calculated(tmp_path):
    header, paris, *others = rows_of(ASSETS)
    rows = [header, [*paris[:2], "=48+0.86", "=2+0.35"], *others, ['=IF(1,"")']]
    path = tmp_path / "a.xlsx"
    assert load_feature(with_results(workbook(path, A=rows), 48.86, 2.35, "")) == CLEAN
    with pytest.raises(BadRequest, match="row 2: 'Latitude' is a formula without a saved value"):
        load_feature(with_results(workbook(path, A=rows), 0, 0, 0))
    for row in ["=A2+1", "=B2", "=C2", "=D2"], [1004, "=B2", 1, 2]:
        with pytest.raises(BadRequest, match=r"row 3: .* is a formula without a saved value"):
            load_feature(workbook(path, A=[header, paris, row]))


def test_one_of_several_sheets_must_be_named(tmp_path):
    path = workbook(tmp_path / "a.xlsx", Europe=rows_of(ASSETS), Rest=rows_of(ASSETS[1:]))
    with pytest.raises(BadRequest, match="sheets Europe, Rest: name one"):
        load_feature(path)
    assert load_feature(f"{path}:Rest")["points"] == POINTS[1:]
    with pytest.raises(BadRequest, match="no sheet named 'Asia', but Europe, Rest"):
        load_feature(f"{path}:Asia")


def test_bad_tables_are_refused_with_their_cause(tmp_path):
    blank = ASSETS.assign(Latitude=[48.86, np.nan, 64])
    for suffix in (".xlsx", ".parquet"):
        (tmp_path / f"text{suffix}").write_text("lat,lon\n1,2\n")
    for feature, cause in [
        (blank, "the DataFrame, row 2: 'Latitude' is empty"),
        (
            workbook(tmp_path / "a.xlsx", A=rows_of(ASSETS.assign(Latitude=95))),
            "row 2: latitude 95",
        ),
        (ASSETS.drop(columns="Longitude"), "needs a header row"),
        (ASSETS[:0], "no stations"),
        ({"type": "timeseries", "points": ASSETS, "name": "id"}, "no column named 'id': asset_id"),
        ({"type": "timeseries", "points": "a.geojson", "name": "id"}, "`name` goes with points in"),
        (tmp_path / "text.xlsx", "as an Excel workbook"),
        (tmp_path / "text.parquet", "as Parquet"),
        (tmp_path / "none.xlsx", "no such file"),
    ]:
        with pytest.raises(BadRequest, match=cause):
            load_feature(feature)


def test_a_frames_points_and_names_reach_the_result(shared_cluster):
    lake, run = shared_cluster.connect(), Simulation()
    lake.ingest(run.steps(range(2)))
    feature = {"type": "timeseries", "points": ASSETS, "name": "asset_id"}
    result = lake.extract(run.request(range(2)), feature=feature)
    run.check(result, range(2))
    assert list(result.to_pandas()["station"].unique()) == IDS
    plain = lake.extract(run.request(range(2)), feature=ASSETS)
    assert np.array_equal(plain.series()[0].index, result.series()[0].index)
    assert list(plain.to_pandas()["station"].unique()) == list(ASSETS.City)
