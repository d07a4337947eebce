"""Array sums against math.fsum, and partials against one pass over everything."""

import math

import numpy as np
import pytest

from cubelake.errors import BadRequest
from cubelake.query import parse_request
from cubelake.reductions.area import over_area
from cubelake.reductions.exact import rounded, sum_terms
from cubelake.reductions.partials import Folder, joined

BOX = {"type": "boundingbox", "points": [[0, 0], [9, 9]]}


def awkward(random, shape, spread):
    """Few bits each and widely scaled, so that cancellations and ties are common."""
    few = random.integers(-3, 4, shape) * 2.0 ** random.choice([-107, -54, -53, 0, 1, 53], shape)
    wide = random.normal(size=shape) * 2.0 ** random.integers(-spread, min(spread, 900), shape)
    return np.where(random.random((shape[0], 1)) < 0.5, few, wide)


@pytest.mark.parametrize("spread", [1, 30, 200, 1070])
@pytest.mark.parametrize("length", [1, 2, 3, 7, 500])
def test_sums_are_those_of_fsum(spread, length):
    values = awkward(np.random.default_rng(length), (20_000 // length, length), spread)
    sums = rounded(sum_terms(values, length, lambda part: part.sum(axis=1)))
    assert sums.tobytes() == np.array([math.fsum(row) + 0.0 for row in values]).tobytes()


@pytest.mark.parametrize("width", [1, 300])
@pytest.mark.parametrize("seed", range(5))
def test_any_split_of_a_period_gives_the_same_bits(seed, width):
    random, folder = np.random.default_rng(seed), Folder(("max", "mean", "min", "sum"))
    values = awkward(random, (width, 200), 60).T.copy()
    values[17, 1::7] = np.nan
    parts = np.split(random.permutation(values), np.unique(random.integers(1, 200, 9)))
    partials = [folder.fold(part, np.arange(0, len(part), 11)) for part in parts]
    got = folder.finish(folder.merge(joined(partials), np.array([0])), np.array([200]))[:, 0]
    sums = np.array([math.fsum(column) for column in values.T])
    np.testing.assert_array_equal(got, [values.max(0), sums / 200, values.min(0), sums])


@pytest.mark.parametrize("spread", [1, 12, 30, 1070])
@pytest.mark.parametrize("length", [1, 2, 7, 501])
def test_area_sums_are_those_of_fsum_by_either_path(spread, length):
    random = np.random.default_rng(length)
    values = awkward(random, (20_000 // length, length), spread)
    values[::3, 1::4] = np.nan
    weights = random.choice([1, 3, 0.1], length)
    got = over_area(values, ("sum", "mean"), weights)
    total = np.array([math.fsum(np.nan_to_num(row) * weights) for row in values])
    area = np.array([math.fsum(weights[~np.isnan(row)]) for row in values])
    assert got.tobytes() == (np.stack([total, total / area], axis=1) + 0.0).tobytes()


def test_missing_and_infinite_cells():
    nan, inf = np.nan, np.inf
    values = np.array([[1, nan, 4], [nan, nan, nan], [inf, 1, 1], [inf, -inf, 1], [-0.0] * 3])
    got = over_area(values, ("mean", "sum", "min", "max"), np.array([1.0, 5, 2]))
    expected = [[3, 9, 1, 4], [nan] * 4, [inf, inf, 1, inf], [nan, nan, -inf, inf], [0.0] * 4]
    assert got.tobytes() == np.array(expected).tobytes()


@pytest.mark.parametrize(
    "spelling",
    [
        "area-mean/area-max/monthly-sum",
        ["Area_Average", "area maximum", "MONTHLY-total"],
        {"Area": ["mean", "max"], "time": "sum", "period": "monthly"},
        '{"area": "mean/max", "time": ["sum"], "period": "month"}',
    ],
)
def test_spellings(spelling):
    asked = parse_request({"feature": BOX, "reduce": spelling}).reduce
    assert (asked.area, asked.time, asked.period) == (("mean", "max"), ("sum",), "month")


@pytest.mark.parametrize(
    ("request_text", "cause"),
    [
        ("area=9/0/0/9, reduce=mean", "area-mean/monthly-sum"),
        ("area=9/0/0/9, reduce=area-median", "unknown statistic 'median'"),
        ("area=9/0/0/9, reduce=daily-max/yearly-mean", "one `period`"),
        ('area=9/0/0/9, reduce={"time": "max"}', "one `period`"),
        ('area=9/0/0/9, reduce={"cells": "max"}', "no key 'cells'"),
        ("area=9/0/0/9, reduce={}", "needs a statistic"),
        ("reduce=area-mean", "needs a feature"),
        ('feature={"type": "position", "points": [[1, 2]]}, reduce=area-max', "no area"),
    ],
)
def test_refusals(request_text, cause):
    with pytest.raises(BadRequest, match=cause):
        parse_request(request_text)
