"""How a gateway keeps up with steps that its siblings commit."""

import asyncio
from types import SimpleNamespace

from cubelake.catalog.state.indexed import State
from cubelake.catalog.view import View
from cubelake.config import Settings
from cubelake.gateway.subscriptions.calls import AwaitChange, Followed
from cubelake.gateway.subscriptions.logs import Logs


def test_a_subscriber_that_comes_during_the_idle_pause_ends_it():
    async def story():
        state, synced = State(), asyncio.Event()

        async def sync():
            synced.set()
            return View(state)

        catalog = SimpleNamespace(sync=sync, current=sync, changed=asyncio.Event())
        catalog.view = View(state)
        logs = Logs("orca", catalog, Settings(heartbeat=3600))
        following = asyncio.create_task(logs.follow_catalog())
        await synced.wait()
        call = AwaitChange(Followed("run"), (), 0, {}, 3600)
        waiting = asyncio.create_task(logs.handlers[AwaitChange](call, memoryview(b"")))
        await asyncio.wait_for(following, 30)
        assert not waiting.done()
        waiting.cancel()

    asyncio.run(story())
