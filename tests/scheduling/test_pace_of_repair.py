import asyncio

import pytest

from cubelake.scheduling.disk_queue import UPKEEP, DiskQueue, DiskUser, disk_user, pace_repair


@pytest.mark.parametrize(
    ("seek", "in_use", "rate"), [(1 / 150, True, 30e6), (1 / 150, False, 0), (1e-4, True, 0)]
)
def test_repair_is_paced_only_on_a_hard_disk_in_use(monkeypatch, seek, in_use, rate):
    slept, queue = [], DiskQueue()

    async def sleep(seconds):
        slept.append(seconds)

    async def main():
        with queue.enter(DiskUser(queue, "ada" if in_use else UPKEEP, quick=in_use), 1, 0):
            disk_user.set(DiskUser(queue, UPKEEP))
        for _ in range(11):
            await pace_repair(4_000_000)

    monkeypatch.setattr(DiskQueue, "seconds_a_read", seek)
    monkeypatch.setattr(queue, "_now", lambda: sum(slept))
    monkeypatch.setattr(asyncio, "sleep", sleep)
    asyncio.run(main())
    assert sum(slept) == pytest.approx(rate and 40e6 / rate)
