"""`nearest: valid` against a search of every cell of the decoded field."""

import csv
import io
import json

import numpy as np
import pytest

from cubelake import BadRequest, CubelakeError, grib
from cubelake.client.lake import Lake
from cubelake.geometry.sphere import to_vectors
from tests.frontends.conftest import http  # noqa: F401
from tests.gridded.holdings import centres, field, smooth

KINDS = ["regular", "reduced", "healpix", "rotated"]
RANDOM = np.random.default_rng(5)
ANYWHERE = np.c_[np.degrees(np.arcsin(RANDOM.uniform(-1, 1, 300))), RANDOM.uniform(-180, 180, 300)]
EUROPE = np.c_[RANDOM.uniform(42, 58, 40), RANDOM.uniform(-5, 20, 40)]
SST, SOIL, AIR = 34, 39, 167


def is_sea(latitude, longitude):
    """Europe has a coast, and there is no sea near the south pole or over half the Pacific."""
    lakes = np.sin(np.radians(17 * latitude)) * np.sin(np.radians(13 * longitude)) > 0.5
    return lakes & (latitude > -50) & ((longitude % 360 < 150) | (longitude % 360 > 290))


def sea(latitude, longitude):
    return np.where(is_sea(latitude, longitude), smooth(latitude, longitude), np.nan)


def land(latitude, longitude):
    return np.where(is_sea(latitude, longitude), np.nan, smooth(latitude, longitude))


def message(name, param=SST, step=0):
    of = {SST: sea, SOIL: land, AIR: smooth}[param]
    return field(name, param, step, of, expver=f"v00{KINDS.index(name)}")


@pytest.fixture(scope="module", autouse=True)
def coasts(lake):
    lake.ingest([message(n, p, step) for n in KINDS for p in (SST, SOIL, AIR) for step in (0, 6)])


def asking(names, points, param=SST, **more):
    expver = [f"v00{KINDS.index(name)}" for name in names]
    feature = {"type": "timeseries", "points": np.asarray(points).tolist(), "nearest": "valid"}
    return {"expver": expver, "param": param, "step": "0/6", "feature": feature, **more}


def expected(name, points):
    """Each point's cell, its distance in km, and its values at both steps."""
    values = np.array([grib.decode(message(name, step=step)) for step in (0, 6)])
    cosines = to_vectors(*points.T) @ to_vectors(*centres(message(name))).T
    cells = np.where(np.isnan(values[0]), -1, cosines).argmax(axis=1)
    return cells, 6371.229 * np.arccos(cosines[np.arange(len(points)), cells]), values[:, cells]


@pytest.mark.parametrize("name", KINDS)
def test_each_point_takes_the_nearest_cell_that_has_values(lake, name):
    points = EUROPE if name == "rotated" else ANYWHERE
    cells, distances, values = expected(name, points)
    result = lake.extract(asking([name], points))
    [series] = result.series()
    assert (series.index == cells).all() and (series.values == values).all()
    assert result.distance_km(series) == pytest.approx(distances, abs=0.01)
    assert result.request["feature"]["nearest"] == "valid"


def test_each_grid_has_its_own_cells_in_every_form(lake):
    asked = asking(["regular", "healpix"], EUROPE)
    right = [expected(name, EUROPE) for name in ("regular", "healpix")]
    distances = sorted(np.concatenate([own[1] for own in right]))
    result, view = lake.extract(asked), lake.open_dataset(asked)
    table = result.to_pandas()
    assert sorted(table.distance_km[table.step_hours == 0]) == pytest.approx(distances, abs=0.01)
    for dataset in result.to_xarray(), view:
        assert sorted(dataset.distance_km.values.ravel()) == pytest.approx(distances, abs=0.01)
        one = dataset["sst"].isel(point=[3, 7]).values
        assert sorted(one.ravel()) == sorted(np.ravel([own[2][:, [3, 7]] for own in right]))
    peaks = lake.extract(asked, reduce={"time": "max", "period": "all"})
    for series, (_, _, values) in zip(peaks.series(), right, strict=True):
        assert (series.values[0] == values.max(axis=0)).all()


def test_the_series_of_a_grid_share_a_cell(lake):
    result = lake.extract(asking(["regular"], EUROPE, [SST, AIR]))
    assert all((own.index == expected("regular", EUROPE)[0]).all() for own in result.series())
    with pytest.raises(BadRequest, match=r"no cell .* \(sst, swvl1\)"):
        lake.extract(asking(["regular"], EUROPE, [SST, SOIL]))


def test_a_point_off_a_regional_grid_stays_off_it(lake):
    asked = asking(["rotated"], [*EUROPE[:3], [-40, 170]])
    with pytest.raises(BadRequest, match="outside the regional grid"):
        lake.extract(asked)
    result = lake.extract(asked, partial=True)
    [series] = result.series()
    assert series.index.tolist() == [*expected("rotated", EUROPE[:3])[0], -1]
    assert np.isnan(result.distance_km(series)[3]) and result.missing[0].key["point"] == "4"


def test_slips_are_refused_with_their_cause(lake, monkeypatch):
    asked = asking(["regular"], EUROPE)
    with pytest.raises(BadRequest, match="leave out `interpolation`"):
        lake.extract(asked, interpolation="linear")
    with pytest.raises(BadRequest, match="any or valid, not 'sea'"):
        lake.extract(asked | {"feature": asked["feature"] | {"nearest": "sea"}})
    sent = Lake.with_valid_cells

    def as_to_an_older_site(self, query):
        own, moved = sent(self, query)
        return own if moved is None else query.replace(b'"valid"', b'"any"'), moved

    monkeypatch.setattr(Lake, "with_valid_cells", as_to_an_older_site)
    with pytest.raises(CubelakeError, match="must be upgraded"):
        lake.extract(asked)
    monkeypatch.setattr(Lake, "with_valid_cells", lambda _, query: (query, None))
    with pytest.raises(BadRequest, match="needs a newer client"):
        lake.extract(asked)


def test_the_command_line_and_http_give_the_same(cluster, http, run_cli, tmp_path):  # noqa: F811
    _, distances, values = expected("reduced", EUROPE[:5])
    asked = asking(["reduced"], EUROPE[:5])
    rows = (f"c{n},x,{north},{east}\n" for n, (north, east) in enumerate(EUROPE[:5]))
    (cities := tmp_path / "cities.csv").write_text("key,name,lat,lon\n" + "".join(rows))
    options = "--feature", cities, "--name", "key", "--nearest", "valid", "-o", tmp_path / "a.csv"
    run_cli("extract", cluster.folder, "expver=v001,param=sst,step=0/6", *options)

    def answer(form):
        return http.post(f"/v1/extract?format={form}", json={"request": asked})

    for text in (tmp_path / "a.csv").read_text(), answer("csv").text:
        table = list(csv.DictReader(io.StringIO(text)))[:5]
        assert [float(row["value"]) for row in table] == values[0].tolist()
        assert [float(row["distance_km"]) for row in table] == pytest.approx(distances, abs=0.01)
    assert '"c4"' in (tmp_path / "a.csv").read_text()
    [series] = answer("json").json()["series"]
    coverages = json.loads(answer("covjson").text)["coverages"]
    in_coverages = [own["mars:metadata"]["distance_km"] for own in coverages]
    for told in series["distance_km"], in_coverages:
        assert told == pytest.approx(distances, abs=0.01)


def test_a_series_that_was_not_searched_is_not_in_a_whole_answer(lake, monkeypatch):
    air, water = (
        field("regular", p, 0, of, expver="late") for p, of in ((AIR, smooth), (SST, sea))
    )
    lake.ingest(air)
    listing = Lake.keys

    def then_the_sea_arrives(self, selector):
        listed = listing(self, selector)
        lake.ingest(water, stream="late-sea")
        return listed

    monkeypatch.setattr(Lake, "keys", then_the_sea_arrives)
    request = asking([], EUROPE, [AIR, SST], expver="late", step=0)
    first = lake.extract(request, partial=True)
    assert first.partial and [series.name for series in first.series()] == ["2t"]
    second = lake.extract(request)
    assert not any(np.isnan(series.values).any() for series in second.series())
