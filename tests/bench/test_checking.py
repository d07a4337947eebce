"""The answer check must pass what ecCodes gives, and nothing else."""

from types import SimpleNamespace

import numpy as np
import pytest
import shapely

from cubelake.bench.load import load_archives, numbered_archives
from cubelake.bench.workload.fingerprints import fingerprints
from cubelake.bench.workload.oracle import OraclePart, read_oracles
from cubelake.errors import BadRequest
from cubelake.grib import decode

CELLS = np.array([3, 4, 17])


@pytest.fixture(scope="module")
def folder(tmp_path_factory):
    folder = tmp_path_factory.mktemp("oracle")
    load_archives(None, numbered_archives(1, years=2, nside=8, seed=3), folder, processes=2)
    return folder


@pytest.fixture(scope="module")
def oracle(folder):
    return read_oracles(folder)[0]


@pytest.fixture(scope="module")
def right_values(oracle):
    archive = oracle.archive
    days = archive.days(1990) + archive.days(1991)
    return {
        (model, param): np.array([decode(archive.message(model, param, d))[CELLS] for d in days])
        for model in archive.models
        for param in archive.params
    }


@pytest.fixture
def answer(right_values):
    times = np.arange("1990-01-01", "1992-01-01", dtype="M8[D]").astype("M8[s]")
    return [
        SimpleNamespace(key={"model": m}, name=p, times=times, index=CELLS, values=values.copy())
        for (m, p), values in right_values.items()
    ]


def test_what_eccodes_gives_passes(oracle, answer):
    assert oracle.flaw(answer, CELLS) == ""


def one_bit(series):
    series.values[400, 1] = np.nextafter(series.values[400, 1], np.inf)


def two_signs(series):
    series.values[5:7, 0] *= -1


def two_days_swapped(series):
    series.values[[0, 365]] = series.values[[365, 0]]


def two_cells_swapped(series):
    series.values = series.values[:, [1, 0, 2]]


@pytest.mark.parametrize("spoil", [one_bit, two_signs, two_days_swapped, two_cells_swapped])
def test_spoiled_values_fail(oracle, answer, spoil):
    spoil(answer[5])
    assert "differ" in oracle.flaw(answer, CELLS)


def test_wrong_labels_fail(oracle, answer):
    assert "series" in oracle.flaw(answer[1:], CELLS)
    assert "series" in oracle.flaw(answer + answer[:1], CELLS)
    assert "cells" in oracle.flaw(answer, CELLS + 1)
    answer[2].times = answer[2].times + 3600
    assert "times" in oracle.flaw(answer, CELLS)


def test_every_bit_counts_and_spans_of_days_add_up():
    values = np.random.default_rng(0).normal(size=(300, 500))
    whole = fingerprints(values)
    assert (fingerprints(values[:77]) + fingerprints(values[77:], 77) == whole).all()
    values.view(np.uint64)[299, :64] ^= np.uint64(1) << np.arange(64, dtype=np.uint64)
    assert np.flatnonzero(fingerprints(values) != whole).tolist() == list(range(64))


def test_fingerprints_of_part_of_an_archive_are_refused(folder, tmp_path):
    part = OraclePart.read(next(folder.iterdir()))
    part.files.pop()
    part.save(tmp_path, "kestrel")
    with pytest.raises(BadRequest, match="lacks the fingerprints of 1 files"):
        read_oracles(tmp_path)


def test_a_basin_holds_exactly_the_centres_inside_its_outline(oracle):
    atlas, rng = oracle.atlas(), np.random.default_rng(1)
    for size in [1, 20, 40] * 30:
        feature, cells = atlas.basin(size, rng)
        outline = shapely.Polygon(feature["shape"])
        turns = [
            shapely.contains_xy(outline, atlas.latitude, atlas.longitude + t)
            for t in (-360, 0, 360)
        ]
        assert len(cells) == size
        assert cells.tolist() == np.flatnonzero(np.any(turns, axis=0)).tolist()
