import itertools

import numpy as np
import pytest

from cubelake import sealed


@pytest.mark.parametrize(("data", "spare"), [(1, 2), (2, 1), (4, 2), (11, 3)])
@pytest.mark.parametrize("length", [1, 777, 70_001])
def test_any_range_comes_back_from_any_others(data, spare, length):
    code, rng = sealed.Code(data, spare), np.random.default_rng(length)
    shards = [rng.bytes(length) for _ in range(data)]
    shards += map(bytes, code.parity(shards))
    own = slice(length // 3, length)
    for lost in itertools.combinations(range(data + spare), spare):
        left = {n: shard[own] for n, shard in enumerate(shards) if n not in lost}
        assert [bytes(code.rebuild(left, n)) for n in lost] == [shards[n][own] for n in lost]


def test_too_few_or_unequal_ranges_are_refused():
    for shards in [{0: b"ab"}, {0: b"ab", 2: b"abc"}]:
        with pytest.raises(ValueError, match="2 ranges of one length"):
            sealed.Code(2, 1).rebuild(shards, 1)


def test_ranges_are_split_at_the_ends_of_shards():
    found = sealed.split([[5, 3], [8, 15], [20, 0], [30, 10]], 10)
    assert found.tolist() == [[0, 5, 3], [0, 8, 2], [1, 0, 10], [2, 0, 3], [3, 0, 10]]
