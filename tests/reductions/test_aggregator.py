"""Array sums against math.fsum, and partials against one pass over everything."""

import math
from itertools import pairwise

import numpy as np
import pytest

from cubelake.model.ranges import segments_of
from cubelake.model.reduction import Stage
from cubelake.reductions import wire
from cubelake.reductions.aggregator import VALUES
from cubelake.reductions.cascade import Cascade, Ground, GroupedStage, Program
from cubelake.reductions.exact import rounded, sum_terms
from tests.reductions.definition import DEFINED, statistic

ABOVE = (("above", 0.0),)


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


def over_area(statistics, weights):
    cells = np.arange(len(weights))
    ground = Ground(
        len(weights), np.array([math.fsum(weights)]), segments_of(0, cells, cells + 1, weights)
    )
    return GroupedStage(Stage("area", statistics), cells[:0]), ground


def scattered(program, values, random):
    """The results, once nodes and then sites have each had some rows of some columns."""
    sites = [Cascade(program) for _ in range(3)]
    owner = (
        random.integers(0, 6, len(values))
        if random.random() < 0.5
        else np.arange(len(values)) // 23
    )
    for rows in (np.flatnonzero(owner == one) for one in np.unique(owner)):
        edges = np.unique([0, *random.integers(0, values.shape[1], 2), values.shape[1]]).tolist()
        site = sites[random.integers(3)]
        for start, stop in pairwise(edges):
            node = wire.cascade_for(wire.job_for(program, rows, rows, (start, stop)))
            for some in np.array_split(random.permutation(rows), min(2, len(rows))):
                node.feed(some, (start, stop), {VALUES: values[None, some, None, start:stop]})
                node.settle()
            pass_on(node, site)
    client = Cascade(program)
    for site in sites:
        pass_on(site, client)
    done = client.drain()
    assert {each.level for each in done} == {len(program.steps)}
    done.sort(key=lambda each: each.columns)
    return np.concatenate([each.states[VALUES][0] for each in done], axis=2)


def pass_on(source, target):
    heads, buffers = wire.encode(source.drain())
    for partial in wire.decode(heads, b"".join(buffers)):
        target.add(partial)


def by_group(name, values, starts):
    groups = np.split(values, starts[1:-1])
    found = [[statistic(name, v, 1, ABOVE, min_length=3) for v in own.T] for own in groups]
    return np.array(found, float) + 0.0


@pytest.mark.parametrize(
    "names",
    [
        ("max", "mean", "min", "sum", "std", "count", "fraction"),
        ("spell", "spells", "spell_steps", "sum"),
        ("p90", "std"),
        ("p05", "p90"),
        ("p10",),
        ("p50", "p99"),
    ],
)
@pytest.mark.parametrize("width", [1, 40])
@pytest.mark.parametrize("seed", range(3))
def test_any_split_by_rows_and_columns_gives_the_same_bits(seed, width, names):
    random, starts = np.random.default_rng(seed), np.array([0, 1, 30, 60, 90, 200])
    values = awkward(random, (width, 200), 60).T.copy()
    values[17, 1::7] = np.nan
    program = Program((GroupedStage(Stage("time", names, ABOVE, min_length=3), starts),), (), False)
    expected = np.stack([by_group(name, values, starts) for name in names], axis=1)
    np.testing.assert_array_equal(scattered(program, values, random), expected)


@pytest.mark.parametrize("area_first", [True, False])
@pytest.mark.parametrize("seed", range(4))
def test_chained_stages_on_fields_that_are_split_by_region(seed, area_first):
    random, days, months = np.random.default_rng(seed), np.arange(0, 201, 4), np.array([0, 31, 50])
    values, weights = awkward(random, (200, 30), 30), random.choice([1, 3, 0.5], 30)
    values[:, 3] = np.nan
    area, ground = over_area(("mean",), weights)
    daily, monthly = (
        GroupedStage(Stage("time", ("p25",)), days),
        GroupedStage(Stage("time", ("sum",)), months),
    )

    def mean(rows):
        return np.array([[DEFINED.over_area(row, weights)["mean"]] for row in rows])

    steps = (area, daily, monthly) if area_first else (daily, area, monthly)
    each_day = (
        by_group("p25", mean(values), days) if area_first else mean(by_group("p25", values, days))
    )
    got = scattered(Program(steps, (), False, ground), values, random)
    np.testing.assert_array_equal(got[:, 0], by_group("sum", each_day, months))


@pytest.mark.parametrize("spread", [1, 12, 30, 900])
@pytest.mark.parametrize("length", [1, 2, 7, 501])
def test_area_sums_are_those_of_fsum_by_either_path(spread, length):
    random = np.random.default_rng(length)
    values = awkward(random, (300, length), spread)
    values[::3, 1::4] = np.nan
    weights = random.choice([1, 3, 0.1], length)
    step, ground = over_area(("sum", "mean"), weights)
    got = scattered(Program((step,), (), False, ground), values, random)[:, :, 0]
    total = np.array([math.fsum(np.nan_to_num(row) * weights) for row in values])
    area = np.array([math.fsum(weights[~np.isnan(row)]) for row in values])
    assert got.tobytes() == (np.stack([total, total / area], axis=1) + 0.0).tobytes()


def test_missing_and_infinite_cells():
    nan, inf = np.nan, np.inf
    values = np.array([[1, nan, 4], [nan, nan, nan], [inf, 1, 1], [inf, -inf, 1], [-0.0] * 3])
    step, ground = over_area(("mean", "sum", "min", "max"), np.array([1.0, 5, 2]))
    got = scattered(Program((step,), (), False, ground), values, np.random.default_rng(0))
    expected = [[3, 9, 1, 4], [nan] * 4, [inf, inf, 1, inf], [nan, nan, -inf, inf], [0.0] * 4]
    assert got.tobytes() == np.array(expected).tobytes()


def test_a_small_spread_about_a_large_mean_is_kept():
    values = 1e9 + np.array([[0.0, 0], [1e-6, 0], [2e-6, 0]])
    program = Program((GroupedStage(Stage("time", ("std",)), np.array([0, 3])),), (), False)
    got = scattered(program, values, np.random.default_rng(0))[0, 0]
    assert got == pytest.approx((values - 1e9).std(axis=0), rel=1e-15)
