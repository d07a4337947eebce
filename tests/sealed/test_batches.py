"""Steps that are packed alike are cut side by side, with either size of vector."""

import os
import subprocess
import sys

import numpy as np
import pytest

from tests.kernel.fields import encode, patchwork, random_ranges, with_holes
from tests.sealed.volumes import Site


@pytest.mark.parametrize("has_bitmap", [False, True])
@pytest.mark.parametrize(
    ("bits", "simple"),
    [(1, 0), (8, 0), (12, 0), (16, 0), (22, 0), (3, 1), (16, 1), (30, 0)],
)
def test_a_column_with_one_packing(tmp_path, bits, simple, has_bitmap):
    rng = np.random.default_rng([bits, has_bitmap])
    cells, ccsds = int(rng.integers(2000, 9000)), (14, 32, int(rng.choice([3, 128])))
    ccsds = None if simple else ccsds
    lands = [with_holes(rng, np.zeros(cells)) if has_bitmap else 0 for _ in range(2)]
    steps = [patchwork(rng, cells, bits) + lands[at in (20, 21) or at > 60] for at in range(75)]
    steps[9] = np.full(cells, 2.5) + lands[0]
    fields = {(0, at): encode(own, bits=bits, ccsds=ccsds) for at, own in enumerate(steps)}
    site = Site(tmp_path, fields)
    points = [[cell, cell + 1] for cell in (0, *rng.integers(cells, size=8), cells - 1)]
    for ranges in [[0, cells], [29, 35], *points, *(random_ranges(rng, cells) for _ in range(6))]:
        site.check_values(list(fields), ranges)
    site.check_values(list(fields)[::3], random_ranges(rng, cells))


def test_the_same_without_avx512():
    command = [sys.executable, "-m", "pytest", "-q", __file__, "-k", "one_packing"]
    done = subprocess.run(command, env=os.environ | {"CUBELAKE_NO_AVX512": "1"}, text=True)
    assert done.returncode == 0
