"""Small fields, made to take the paths of large ones."""

import errno
import fcntl
import os

import numpy as np
import pytest

from cubelake.kernel import segments
from cubelake.node import uncached
from cubelake.node.series.segment import Slot
from tests.series.nodes import CELLS, VOLUME, Bench, varied_fields


@pytest.fixture(params=["direct", "refused"], autouse=True)
def large(request, monkeypatch):
    def refuse_direct(file, command, flags):
        if flags & os.O_DIRECT:
            raise OSError(errno.EINVAL, "not on this file system")

    monkeypatch.setattr(uncached, "LARGE_BYTES", 1500)  # about half of them
    monkeypatch.setattr(uncached, "WRITE_BYTES", 8192)
    monkeypatch.setattr(uncached, "DROP_BYTES", 8192)
    monkeypatch.setattr(segments, "BAND_CELLS", 256)
    if request.param == "refused":
        monkeypatch.setattr(fcntl, "fcntl", refuse_direct)


def test_they_share_a_volume_with_small_ones_through_release_and_restart(tmp_path):
    bench, fields = Bench(tmp_path), varied_fields(np.random.default_rng(3), 90)
    for position, field in enumerate(fields[:60]):
        bench.append([field], first=position)
    bench.append(fields[60:80], first=60)
    bench.release(10, 20)
    held = bench.held
    del bench
    bench = Bench(tmp_path)
    bench.held = held
    bench.append(fields[80:], first=80)
    volume = bench.disk.volume(VOLUME)
    assert sum(volume.read_record(entry) is not None for entry in volume.entries()) == 70
    assert bench.check([[0, CELLS]], 0, 90) == 0


def test_their_series_copy_is_exact_and_outlasts_most_of_their_expiry(tmp_path):
    bench = Bench(tmp_path)
    bench.append(varied_fields(np.random.default_rng(4), 200))
    assert bench.build() == 1
    assert bench.check([[3, 90], [990, CELLS]], 0, 200) == 200
    assert sum(bench.disk.series.segment(Slot(VOLUME, 0, 0)).verify()) > 0
    assert bench.disk.series.bytes == bench.files()[0].stat().st_size
    bench.release(0, 150)
    assert bench.build() == 0
    bench.release(150, 25)
    assert bench.build() == 1
    assert bench.check([[500, 501]], 175, 25) == 25
