import numpy as np
import pytest

from cubelake.model.arrays import distinct, without


@pytest.mark.parametrize("kind", [1, 1 + 2j])
def test_sets_of_numbers_are_numpys(kind):
    random = np.random.default_rng(0)
    for _ in range(200):
        values, others = (random.integers(-9, 9, random.integers(12)) * kind for _ in range(2))
        assert distinct(values).tolist() == np.unique(values).tolist()
        assert without(values, others).tolist() == np.setdiff1d(values, others).tolist()
