"""Windows share their inputs, and each is finished once, however those are spread."""

import gc

import numpy as np
import pytest

from cubelake.model.field import Variable
from cubelake.model.moments import Beat, Moments
from cubelake.model.reduction import Stage
from cubelake.protocol.answer import Basis, SeriesRows, SiteResult
from cubelake.query import Schedule, parse_request
from cubelake.reductions.aggregator import SECONDS, VALUES, Aggregator
from cubelake.reductions.cascade import GroupedStage, Program
from cubelake.reductions.planning.flows import make_plan
from cubelake.reductions.planning.windows import rows_in, sharing_inputs
from tests.reductions.test_aggregator import scattered


@pytest.mark.parametrize("statistic", ["mean", "sum", "total", "max", "std", "p90"])
@pytest.mark.parametrize("seed", range(12))
def test_windows_have_the_bits_of_each_by_itself(statistic, seed):
    random = np.random.default_rng(seed)
    size, values = int(random.choice([1, 2, 5, 30])), random.normal(0, 1e3, (300, 4))
    values[random.random(values.shape) < 0.002] = np.nan
    first = np.flatnonzero(random.random(len(values) - size + 1) < 0.97)
    seconds = random.integers(1, 4, len(values)).astype(float)[rows_in(first, size)]
    seconds = seconds.reshape(-1, size) * np.where(random.random((len(first), 1)) < 0.05, 2, 1)
    stage = Stage("time", (statistic,), window=size)
    rows, starts, factors, _ = sharing_inputs(
        first, {SECONDS: seconds}, size, np.arange(len(first))
    )
    assert size == 1 or len(rows) < 0.7 * size * len(first)

    each = {VALUES: values[None, rows_in(first, size), None]}
    with np.errstate(all="ignore"):
        expected = Aggregator((stage,), False).compute(
            each, np.arange(len(first)) * size, {SECONDS: seconds.ravel()}
        )
    program = Program((GroupedStage(stage, starts, factors),), (), False)
    assert scattered(program, values[rows], random).tobytes() == expected[VALUES][0].tobytes()


def hourly(reduce, hours=24 * 400):
    variable = Variable(
        {"param": "167", "gridspec": "g"}, ("date", "time"), "2t", "2 metre temperature", "K"
    )
    timelines = [b"", Beat(0, 3600 * (hours - 1), 3600, 0).pack()]
    series = [SeriesRows(variable, "run", 1, 0, 0, 0)]
    cadence = Schedule.of(Moments.unpack(timelines[1])).pack()
    result = SiteResult("site", series, timelines, [cadence], rows={"g": hours})
    request = parse_request(
        {"reduce": reduce, "feature": {"type": "timeseries", "points": [[0, 0]]}}
    )
    return Basis(request.reduce, True, [result])


@pytest.mark.parametrize("reduce", ["running-24-mean", "running-24-mean/monthly-max"])
def test_a_plan_lists_a_field_about_once(reduce):
    (flow,) = make_plan(hourly(reduce)).distributed
    assert len(flow.leaves) < 1.1 * 24 * 400


def test_a_plan_leaves_no_arrays_to_the_garbage_collector():
    basis = hourly("daily-mean")
    make_plan(basis)
    gc.collect()
    gc.set_debug(gc.DEBUG_SAVEALL)
    try:
        make_plan(basis)
        gc.collect()
        left = [type(one).__name__ for one in gc.garbage]
    finally:
        gc.set_debug(0)
        gc.garbage.clear()
    assert "Times" not in left
