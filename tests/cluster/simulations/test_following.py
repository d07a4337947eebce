"""How a gateway keeps up with steps that its siblings commit."""

import asyncio
from types import SimpleNamespace

from cubelake.catalog.state.indexed import State
from cubelake.catalog.view import View
from cubelake.config import Settings
from cubelake.gateway.following.calls import AwaitEvents
from cubelake.gateway.following.logs import Logs


def test_a_subscriber_that_comes_during_the_idle_pause_ends_it():
    async def story():
        state, synced = State(), asyncio.Event()

        async def sync():
            synced.set()
            return View(state)

        catalog = SimpleNamespace(sync=sync, current=sync, changed=asyncio.Event())
        settings = Settings(heartbeat=3600)
        site = SimpleNamespace(
            name="orca", catalog=catalog, view=View(state), settings=settings, handlers={}
        )
        following = asyncio.create_task(Logs(site).follow_catalog())
        await synced.wait()
        call = AwaitEvents("run", 0, None, 3600)
        waiting = asyncio.create_task(site.handlers[AwaitEvents](call, memoryview(b"")))
        await asyncio.wait_for(following, 30)
        assert not waiting.done()
        waiting.cancel()

    asyncio.run(story())
