import asyncio
from types import SimpleNamespace

import pytest

from cubelake.scheduling import right_of_way
from cubelake.scheduling.disk_queue import UPKEEP, DiskUser, disk_user
from cubelake.scheduling.right_of_way import RightOfWay


def test_background_work_waits_for_readers_but_is_never_starved(monkeypatch):
    monkeypatch.setattr(right_of_way, "LONGEST_WAIT", 1e6)

    async def main():
        way = RightOfWay()
        await way.give_way(10**13)
        with way.taken():
            await way.give_way(1000)
            with way.taken():
                waiting = asyncio.create_task(way.give_way(10**13))
            await asyncio.sleep(0.01)
            assert not waiting.done()
        await waiting

    asyncio.run(main())


@pytest.mark.parametrize(
    ("seek", "in_use", "rate"), [(1 / 150, True, 30e6), (1 / 150, False, 0), (1e-4, True, 0)]
)
def test_repair_is_paced_only_on_a_hard_disk_in_use(monkeypatch, seek, in_use, rate):
    slept = []

    async def sleep(seconds):
        slept.append(seconds)

    async def main():
        disk_user.set(DiskUser(SimpleNamespace(seconds_a_read=seek), UPKEEP))
        way = RightOfWay()
        if in_use:
            with way.taken():
                pass
        for _ in range(11):
            await way.pace_repair(4_000_000)

    monkeypatch.setattr(
        right_of_way, "runtime", lambda: SimpleNamespace(monotonic=lambda: sum(slept))
    )
    monkeypatch.setattr(asyncio, "sleep", sleep)
    asyncio.run(main())
    assert sum(slept) == pytest.approx(rate and 40e6 / rate)
