"""Unsealed fields that many requests cut are read whole into the page cache, and no others."""

import asyncio

import numpy as np
import pytest

from cubelake.flow.disk_queue import BYTES_A_READ, DiskQueue
from cubelake.node import table
from cubelake.node.calls import Read
from cubelake.node.copies import popular
from tests.node.bench import VOLUME, Bench, varied_fields

SEEKS = 10  # that take as long as reading the largest field does


@pytest.fixture
def asked(tmp_path, monkeypatch):
    """Cuts the second and third of four fields so many times. Gives the fields then read whole."""
    bench, whole = Bench(tmp_path), []
    bench.append(varied_fields(np.random.default_rng(1), 1) * 4)
    entries = bench.disk.volume(VOLUME).entries()
    offsets, size = entries[:, table.OFFSET].tolist(), int(table.sizes(entries)[0])
    monkeypatch.setattr(popular, "_read_through", lambda _, at, size: whole.append(at))
    slices = np.array([[VOLUME, 0, 1, 2, 1, 0], [VOLUME + 1, 0, 0, 1, 1, 2]]).tobytes()
    call, nodes = Read("values", slices, np.array([5, 6]).tobytes()), {}

    def ask(times, operations=150):
        scale = int(SEEKS * BYTES_A_READ / size)
        fields = nodes.setdefault(
            operations, popular.PopularFields(bench.disk, DiskQueue(operations), scale)
        )
        for _ in range(times):
            fields.note(call)
        whole.clear()
        asyncio.run(fields.bring_in())
        return [offsets.index(at) for at in whole]

    return ask


def test_a_field_is_read_whole_once_its_seeks_have_taken_as_long(asked):
    assert asked(SEEKS - 1) == []
    assert asked(1) == [1, 2]
    assert asked(SEEKS - 1) == []


def test_a_disk_that_need_not_seek_is_left_alone(asked):
    assert asked(10 * SEEKS, operations=None) == []


def test_old_requests_are_forgotten(asked, monkeypatch):
    assert asked(SEEKS - 1) == []
    with monkeypatch.context() as patch:
        patch.setattr(popular, "FORGET_AFTER", 0.0)
        assert asked(0) == []
    assert asked(1) == []
