"""Small fields, made to take the paths of large ones."""

import errno
import fcntl
import itertools
import os
from types import SimpleNamespace

import numpy as np
import pytest

from cubelake.host import buffers
from cubelake.host.buffers import PAGE
from cubelake.node.calls import ShardInfo
from cubelake.node.copies import uncached
from cubelake.node.shards import file as shard_file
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
    bench.disk.close()
    bench = Bench(tmp_path)
    bench.held = held
    bench.append(fields[80:], first=80)
    volume = bench.disk.volume(VOLUME)
    assert sum(volume.read_record(entry) is not None for entry in volume.entries()) == 70
    bench.check([[0, CELLS]], 0, 90)


@pytest.mark.parametrize("shift", [0, 1])
def test_a_writer_saves_the_same_bytes_whether_or_not_they_start_a_page(tmp_path, shift):
    data = buffers.take_pages(40_000)[shift:]
    data[:] = np.random.default_rng(1).bytes(len(data))
    with (tmp_path / "file").open("w+b") as file:
        with uncached.DirectWriter(file.fileno(), PAGE) as writer:
            writer.write(data)
            writer.write(data)
        assert file.read() == (bytes(PAGE) + bytes(data) * 2).ljust(
            PAGE + uncached.whole_pages(2 * len(data)), b"\0"
        )


def test_ranges_written_in_any_order_spare_their_neighbours_and_read_back(tmp_path):
    dice = np.random.default_rng(2)
    data = dice.bytes(300_001)
    edges = sorted({0, 5, 9, PAGE, 3 * PAGE, len(data), *dice.integers(0, len(data), 20).tolist()})
    ranges = dice.permutation(list(itertools.pairwise(edges))).tolist()
    with (tmp_path / "file").open("w+b") as file:
        for start, stop in ranges:
            uncached.write_range(file.fileno(), data[start:stop], start)
        for start, stop in ranges:
            found = uncached.read_range(file.fileno(), start, stop - start, direct=True)
            assert found == data[start:stop]
        assert uncached.read_range(file.fileno(), len(data) - 5, 6, direct=True) is None
        assert file.read() == data


def test_a_large_shard_is_written_checked_and_mended(tmp_path, monkeypatch):
    monkeypatch.setattr(shard_file, "UNCACHED_FROM", 0)
    monkeypatch.setattr(shard_file, "DIRECT_DRAFT_FROM", 0)
    monkeypatch.setattr(shard_file.sealed, "Sealed", lambda *_, **__: SimpleNamespace(handle=None))
    block, path = shard_file.BLOCK, tmp_path / "shard"
    data = np.random.default_rng(3).bytes(5 * block + 64)
    info = ShardInfo(
        stripe=1,
        index=0,
        data_shards=2,
        parity_shards=1,
        length=len(data),
        mark=7,
        cuts=[0],
        volumes=[1],
        family=0,
        fields=1,
        bytes=1,
    )
    header = shard_file.header_of(info, b"head")

    def damaged():
        return [number for number, sound in shard.reread(np.arange(6)) if sound is None]

    with path.open("w+b", 0) as file:
        for first in (4, 0, 2):
            part = data[first * block :][: 2 * block]
            sums = shard_file.checksums(info, first, part)
            shard_file.write_blocks(file.fileno(), len(header), info, first, part, sums, draft=True)
        file.write(header)
        shard = shard_file.Shard(path, 1)
        assert not damaged()
        os.pwrite(file.fileno(), b"rot", len(header) + 3 * block)
    assert damaged() == [3]
    shard.mend(np.array([3]), data[3 * block : 4 * block])
    assert not damaged()
    assert path.read_bytes().startswith(header + data)
