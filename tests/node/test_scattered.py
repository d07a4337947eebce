"""Reads of a few bytes from each of many chunks, on disks whose time is counted, not spent."""

import os

import numpy as np
import pytest

from cubelake import sealed
from cubelake.node.shards import scattered
from cubelake.node.shards.scattered import BATCH, ScatteredReader
from cubelake.runtime import Runtime

CHUNKS, CHUNK, RECORD = 8 * BATCH + 5, 5000, 100


class CountedDisk:
    def __init__(self, monkeypatch, a_read, a_byte):
        self.now = self.reads = 0
        self.aheads = []
        read_ranges, read_range = sealed.read_ranges, scattered.read_range

        def spend(reads, size):
            self.reads, self.now = self.reads + reads, self.now + reads * a_read + size * a_byte

        def skipping(fd, ranges, out, ahead):
            spend(len(ranges), len(out))
            self.aheads.append(ahead)
            return read_ranges(fd, ranges, out, ahead)

        def through(fd, offset, size, direct):
            spend(1, size)
            return read_range(fd, offset, size, direct=direct)

        monkeypatch.setattr(sealed, "read_ranges", skipping)
        monkeypatch.setattr(scattered, "read_range", through)
        monkeypatch.setattr(Runtime, "monotonic", lambda _: self.now)


@pytest.fixture
def file(tmp_path):
    (tmp_path / "shard").write_bytes(np.random.default_rng(1).bytes(CHUNKS * CHUNK))
    with (tmp_path / "shard").open("r+b") as opened:
        yield opened


def step(number):
    starts = np.arange(CHUNKS) * CHUNK + number * RECORD
    return np.column_stack([starts, RECORD - np.arange(CHUNKS) % 3])


def check(file, reader, ranges):
    expected = b"".join(os.pread(file.fileno(), length, start) for start, length in ranges)
    assert reader.read(ranges) == expected


@pytest.mark.parametrize(
    ("a_read", "a_byte", "batches_skipped"),
    [(5e-4, 1e-9, 1), (1e-5, 1e-9, 9), (5e-4, 1e-6, 8)],
    ids=["few operations", "fast", "few bytes too"],
)
@pytest.mark.parametrize("direct", [False, True])
def test_it_settles_on_the_quicker_way(file, monkeypatch, a_read, a_byte, batches_skipped, direct):
    disk = CountedDisk(monkeypatch, a_read, a_byte)
    check(file, ScatteredReader(file.fileno(), direct=direct), step(3))
    assert len(disk.aheads) == batches_skipped
    assert disk.reads <= batches_skipped * BATCH + 9


def test_later_windows_of_a_field_go_by_what_the_first_found(file, monkeypatch):
    disk, reader = CountedDisk(monkeypatch, 5e-3, 1e-9), ScatteredReader(file.fileno(), direct=True)
    for window in np.array_split(step(3), 4):
        check(file, reader, window)
    assert len(disk.aheads) == 1


def test_ranges_may_overlap_lie_far_apart_and_come_in_any_order(file, monkeypatch):
    CountedDisk(monkeypatch, 1.0, 0.0)
    rng = np.random.default_rng(2)
    ranges = np.column_stack([rng.integers(0, CHUNKS * CHUNK - 9999, 900), range(0, 9000, 10)])
    check(file, ScatteredReader(file.fileno(), direct=True), ranges)


@pytest.mark.parametrize("a_read", [0.0, 1.0])
def test_a_file_that_is_cut_short_is_an_error(file, monkeypatch, a_read):
    CountedDisk(monkeypatch, a_read, 0.0)
    file.truncate((CHUNKS - 1) * CHUNK)
    with pytest.raises(OSError, match="cut short"):
        ScatteredReader(file.fileno(), direct=True).read(step(0))


@pytest.mark.parametrize("is_slow", [False, True])
def test_it_reads_ahead_only_on_a_slow_disk_while_steps_follow(file, monkeypatch, is_slow):
    disk = CountedDisk(monkeypatch, 5e-4 * is_slow, 0.0)
    reader = ScatteredReader(file.fileno(), direct=False)
    seen = []
    for number in (20, 22, 21, 23, 40, 10):
        check(file, reader, step(number))
        seen.append(any(disk.aheads))
        disk.aheads.clear()
    assert seen == [False, False, is_slow, is_slow, False, False]


def test_ranges_of_several_files_are_read_together(file, tmp_path):
    (tmp_path / "other").write_bytes(b"abcdef")
    with (tmp_path / "other").open("rb") as other:
        fds = np.array([other.fileno(), file.fileno(), other.fileno()])
        os.fsync(other.fileno())
        os.posix_fadvise(other.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
        got = sealed.read_ranges(fds, np.array([[4, 2], [7, 5], [0, 1]]))
    assert got == b"ef" + os.pread(file.fileno(), 5, 7) + b"a"
