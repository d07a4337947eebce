"""A deep shard through which an analyst goes step by step is read from flash."""

import threading
from types import SimpleNamespace

import numpy as np
import pytest

from cubelake.node.shards import sweeps
from cubelake.node.shards.sweeps import STRETCH, SweptShards
from cubelake.node.storage.disk import Disk
from cubelake.scheduling.disk_queue import UPKEEP, DiskQueue, DiskUser, disk_user
from tests.node.test_followed import HardDisk

CHUNK, CUBE = 32_003, 1000
CONTENT = np.random.default_rng(1).bytes(2 * STRETCH + 12_345)


@pytest.fixture
def hard():
    token = disk_user.set(DiskUser(queue := HardDisk(), "ada"))
    yield queue
    disk_user.reset(token)


@pytest.fixture
def shard(tmp_path):
    (tmp_path / "shard").write_bytes(CONTENT)
    with (tmp_path / "shard").open("rb") as file:
        yield SimpleNamespace(fd=file.fileno(), info=SimpleNamespace(stripe=1, mark=2, index=3))


def flash(folder, capacity=1 << 30, share=0.1):
    return SweptShards(Disk(folder / "flash", capacity), DiskQueue(), share)


def is_served(swept, shard, layer, every=1):
    starts = np.arange(layer * CUBE, len(CONTENT) - CUBE, every * CHUNK)
    data = swept.read(shard, np.column_stack([starts, np.full(len(starts), CUBE)]))
    assert data is None or data == b"".join(CONTENT[at : at + CUBE] for at in starts)
    return data is not None


def test_the_hard_disk_is_read_once_for_all_layers(tmp_path, hard, shard):
    swept = flash(tmp_path)
    assert is_served(swept, shard, 0) and is_served(swept, shard, 9)
    reads = hard.reads
    assert all(is_served(swept, shard, layer) for layer in range(32))
    assert 0 < reads == hard.reads
    swept.trim(kept_for=0)
    assert is_served(swept, shard, 2) and hard.reads > reads


def test_another_history_of_the_stripe_is_not_served_its_bytes(tmp_path, hard, shard):
    swept = flash(tmp_path)
    assert is_served(swept, shard, 0)
    shard.info.mark, reads = shard.info.mark + 1, hard.reads
    assert is_served(swept, shard, 0) and hard.reads == 2 * reads


@pytest.mark.parametrize("how", ["a check", "a quick disk", "a few places", "no room"])
def test_what_would_not_pay_or_must_see_the_disk_is_not_kept(tmp_path, hard, shard, how):
    swept = flash(tmp_path, capacity=10 * STRETCH if how == "no room" else 1 << 30)
    disk_user.set(DiskUser(hard, UPKEEP if how == "a check" else "ada"))
    hard.seconds_a_read = 1e-4 if how == "a quick disk" else 1 / 150
    every = 100 if how == "a few places" else 1
    assert not any(is_served(swept, shard, layer, every) for layer in range(3))


def test_flash_that_hangs_is_left_alone(tmp_path, hard, shard, monkeypatch):
    swept, answers, calls = flash(tmp_path), threading.Event(), []
    monkeypatch.setattr(sweeps, "PATIENCE", 0.05)
    monkeypatch.setattr(sweeps, "write_range", lambda *_: calls.append(1) or answers.wait())
    try:
        assert not any(is_served(swept, shard, layer) for layer in range(5))
    finally:
        answers.set()
    assert len(calls) <= 1
