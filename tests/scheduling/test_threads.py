import asyncio

import pytest

from cubelake.scheduling.threads import Threads


def test_work_that_raises_stop_iteration_fails_and_gives_back_its_place():
    async def scenario():
        outcome, freed = asyncio.get_running_loop().create_future(), asyncio.Event()
        Threads(1, "test")._start(iter(()).__next__, outcome, freed.set)
        async with asyncio.timeout(30):
            await freed.wait()
        with pytest.raises(RuntimeError, match="StopIteration"):
            await outcome

    asyncio.run(scenario())
