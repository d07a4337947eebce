"""The sums of windows and excesses, against `math.fsum`."""

import math

import numpy as np
import pytest

from cubelake.kernel.group_sums import term_sums


@pytest.mark.parametrize("side", [0, 1, -1])
@pytest.mark.parametrize("width", [1, 7, 1030])
def test_they_are_rounded_once(side, width):
    dice = np.random.default_rng(width)
    values = dice.normal(0, 1, (30, width)) * 10.0 ** dice.integers(-3, 4, (30, width))
    values[dice.random(values.shape) < 0.02] = -np.nan
    rows, factors, starts = dice.integers(30, size=40), dice.uniform(1, 9, 40), np.r_[0, 1, 6, 25]
    own = np.maximum(side * (values - 0.3), 0) if side else values
    groups = np.split(own[rows] * factors[:, None], starts[1:])
    expected = np.array([[math.fsum(cell) for cell in group.T] for group in groups])
    expected[np.isnan(expected)] = np.nan
    for rounded in True, False:
        found = term_sums(values, rows, factors, starts, (side, 0.3), rounded=rounded)
        assert len(found) == 2 - rounded and found.sum(axis=0).tobytes() == expected.tobytes()


@pytest.mark.parametrize("values", [[1e40, 1, 1e-40], [1, np.inf, 2], [1e300, -1e300, 1]])
def test_what_two_terms_cannot_hold_is_left_to_the_general_way(values):
    given = np.array(values)[:, None], np.arange(3), np.ones(3), np.array([0])
    assert term_sums(*given, rounded=True) is None


def test_a_row_outside_the_values_is_refused():
    with pytest.raises(ValueError, match="do not fit"):
        term_sums(np.ones((2, 1)), np.array([2]), np.ones(1), np.array([0]), rounded=True)
