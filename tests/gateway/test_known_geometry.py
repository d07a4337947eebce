"""Large geometry is worked out once, and so is the finding that it needs a larger turn."""

import asyncio

import numpy as np
import pytest

from cubelake.errors import Outgrown
from cubelake.gateway.reading.known_geometry import KnownGeometry
from cubelake.scheduling.effort import charge, within


class Counting:
    calls = 0

    async def run_as(self, size, allowance, work, *arguments):
        self.calls += 1
        return within(allowance, work, *arguments)


def cells(count):
    charge(count)
    return np.arange(count)


def test_only_large_results_are_kept_and_only_for_the_same_question():
    known = KnownGeometry(threads := Counting())
    for count, calls in (100_000, 1), (100_000, 1), (100_001, 2), (10, 3), (10, 4), (100_000, 4):
        assert len(asyncio.run(known.run_as("medium", 10**6, cells, count))) == count
        assert threads.calls == calls


def test_a_kept_result_does_not_let_large_work_pass_for_small():
    known = KnownGeometry(threads := Counting())
    for _ in range(2):
        with pytest.raises(Outgrown):
            asyncio.run(known.run_as("small", 1000, cells, 100_000))
        assert len(asyncio.run(known.run_as("medium", 10**6, cells, 100_000))) == 100_000
    assert threads.calls == 2
