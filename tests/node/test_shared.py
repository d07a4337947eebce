"""Work that neighbouring steps share."""

import asyncio

import pytest

from cubelake.node.shards import shared
from cubelake.node.shards.shared import SharedWork


class Layers:
    """Each has 32 steps of 10 bytes."""

    def __init__(self):
        self.shared, self.done = SharedWork(), []

    async def get(self, layer, step):
        async def work():
            self.done.append(layer)
            await asyncio.sleep(0)
            return {step: bytes([step]) * 10 for step in range(32)}

        assert await self.shared.get(layer, 0, (step,), work) == {step: bytes([step]) * 10}
        assert self.shared.bytes <= shared.MOST_BYTES


@pytest.mark.parametrize(("room", "times"), [(330, 1), (170, 3)])
def test_a_download_does_each_layer_about_as_often_as_memory_demands(monkeypatch, room, times):
    monkeypatch.setattr(shared, "MOST_BYTES", room)

    async def scene():
        layers = Layers()
        for first in range(0, 96, 4):
            await asyncio.gather(*(layers.get(*divmod(first + at, 32)) for at in (1, 0, 3, 2)))
        return layers.done

    done = asyncio.run(scene())
    assert done.count(0) <= times
    assert len(done) <= 3 * times + 2


def test_work_outlives_its_first_caller_and_is_dropped_when_idle(monkeypatch):
    monkeypatch.setattr(shared, "KEPT_FOR", 0.01)

    async def scene():
        layers = Layers()
        first, second = (asyncio.ensure_future(layers.get(0, step)) for step in (0, 1))
        await asyncio.sleep(0)
        first.cancel()
        await second
        assert layers.done == [0]
        while layers.shared.bytes:
            await asyncio.sleep(0.01)

    asyncio.run(scene())
