"""The kernel's passes over slices, beside the same in plain Python."""

from collections import Counter

import numpy as np
import pytest

from cubelake.catalog.state.extents import EXTENT
from cubelake.kernel import slices


@pytest.mark.parametrize("count", [0, 1, 7, 3000])
def test_slices_are_counted_and_dealt_by_volume(count):
    table = np.random.default_rng(count).integers(0, 9, (count, 8))[:, :6]
    fields = Counter()
    for volume, _, _, own, _, _ in table.tolist():
        fields[volume] += own
    assert list(slices.count_fields(table).items()) == sorted(fields.items())
    shares = [[8, 0], [], [1, 2, 3, 4], [5, 6, 7]]
    expected = [[row for row in table.tolist() if row[0] in share] for share in shares]
    assert [own.tolist() for own in slices.deal(table, shares)] == expected
    numbers = {0: 1 << 62, 3: 4}
    expected = [[[numbers.get(row[0], row[0]), *row[1:]] for row in own] for own in expected]
    assert [own.tolist() for own in slices.deal(table, shares, numbers)] == expected


def test_no_slice_is_left_out_of_a_deal():
    with pytest.raises(ValueError, match="no share"):
        slices.deal(np.array([[1, 0, 0, 1, 1, 0], [2, 0, 0, 1, 1, 1]]), [[1]])


def test_extents_fill_consecutive_rows():
    extents = EXTENT.pack(1, 32, 1, 7, 2, 0) + EXTENT.pack(33, 5, 3, 9, 0, 4)
    assert slices.of_extents([(extents, 0, 10), (b"", 0, 47), (extents, 1, 47)]).tolist() == [
        [7, 2, 0, 32, 1, 10],
        [9, 0, 4, 5, 3, 42],
        [7, 3, 0, 32, 1, 47],
        [9, 1, 4, 5, 3, 79],
    ]
