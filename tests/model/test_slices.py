from dataclasses import astuple

import numpy as np
import pytest

from cubelake.model.moments import Moments
from cubelake.model.slices import FieldList, cut, expand, gather, rows_of, spans_of


def uneven(dice, count):
    """Ascending, in stretches of one stride."""
    return np.cumsum(np.repeat(dice.integers(1, 4, count), dice.integers(1, 5, count))[:count])


@pytest.mark.parametrize("seed", range(50))
def test_packing_loses_nothing(seed):
    dice = np.random.default_rng(seed)
    count = int(dice.integers(0, 40))
    moments = Moments(uneven(dice, count), uneven(dice, count) % 5)
    again = Moments.unpack(moments.pack())
    assert (again.base.tolist(), again.lead.tolist()) == (
        moments.base.tolist(),
        moments.lead.tolist(),
    )
    assert rows_of(spans_of(moments.base)).tolist() == moments.base.tolist()
    fields = FieldList(moments.base // 30, moments.base // 9, moments.base % 17, np.arange(count))
    np.testing.assert_array_equal(astuple(expand(gather(fields))), astuple(fields))
    if count:
        start, last = np.sort(dice.integers(0, count, 2)).tolist()
        part = expand(cut(gather(fields), start, last + 1))
        np.testing.assert_array_equal(astuple(part), astuple(fields[start : last + 1]))


def test_a_regular_series_is_one_row():
    assert len(Moments(np.arange(10_000) * 86400, np.zeros(10_000, np.int64)).pack()) == 40
