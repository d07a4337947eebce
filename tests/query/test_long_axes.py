"""Axes are searched and compared by arithmetic, since some are far too long to list."""

from random import Random

import numpy as np
import pytest

from cubelake.catalog.migrations.scheduling import has_steps_between
from cubelake.errors import TooLarge
from cubelake.query.schedules.steps import inferred_steps, least_distance, pack_set
from cubelake.query.selection import Axis


def drawn_steps(draw):
    leads = [draw.randrange(-5, 20)]
    for _ in range(draw.randrange(4)):
        stride = draw.choice([1, 2, 3, 6, 7])
        leads += [leads[-1] + stride * n for n in range(1, draw.randrange(1, 8))]
    return inferred_steps(pack_set(np.array(leads)), draw.random() < 0.5)


def test_arithmetic_gives_what_listing_gives():
    draw, values = Random(1), np.arange(-10, 200)
    for _ in range(3000):
        steps, other = drawn_steps(draw), drawn_steps(draw)
        listed, (first, last) = steps.listed.tolist(), other.bounds
        between = {lead for lead in listed if first < lead < last} - set(other.listed.tolist())
        assert has_steps_between(steps, other) == bool(between)
        assert least_distance(steps) == min(np.diff(listed), default=0)
        for axis in steps, Axis(tuple(sorted(steps.progressions + other.progressions))):
            assert values[axis.contains(values)].tolist() == axis.listed.tolist()


def test_an_axis_of_billions_is_searched_and_never_listed():
    steps = Axis(((0, 2**36, 2), (2**36 + 1, 2**36 + 1, 1)))
    assert steps.contains(np.array([-2, 4, 5, 2**36 + 1])).tolist() == [False, True, False, True]
    assert has_steps_between(steps, Axis(((0, 2**36, 4),)))
    assert not has_steps_between(Axis(((0, 2**36, 4),)), steps)
    with pytest.raises(TooLarge, match="the limit is 5,000,000"):
        steps.listed.sum()
