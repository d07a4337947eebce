"""Small fields, made to take the paths of large ones."""

import errno
import fcntl
import os

import numpy as np
import pytest

from cubelake.node import uncached
from tests.node.bench import CELLS, VOLUME, Bench, varied_fields


@pytest.fixture(params=["direct", "refused"], autouse=True)
def large(request, monkeypatch):
    def refuse_direct(file, command, flags):
        if flags & os.O_DIRECT:
            raise OSError(errno.EINVAL, "not on this file system")

    monkeypatch.setattr(uncached, "LARGE_BYTES", 1500)  # about half of them
    monkeypatch.setattr(uncached, "WRITE_BYTES", 8192)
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
    bench.check([[0, CELLS]], 0, 90)
