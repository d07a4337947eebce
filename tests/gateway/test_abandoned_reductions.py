"""A statistic that its entry gateway refuses has often begun at the sites already."""

import asyncio
import gc
from types import SimpleNamespace
from unittest.mock import Mock

from cubelake.errors import BadRequest
from cubelake.gateway.reading import reducing


def test_a_plan_that_fails_after_its_readers_have_left_logs_no_error(caplog, monkeypatch):
    monkeypatch.setattr(reducing, "planning_size", lambda *_: 0)

    async def refuse():
        await asyncio.sleep(0.01)
        raise BadRequest("the stages make no sense")

    async def main():
        threads = SimpleNamespace(run_here=lambda *_: asyncio.create_task(refuse()))
        site = SimpleNamespace(
            _planned=None, _threads=threads, _work=None, _call=Mock(), _plan=Mock()
        )
        reading = asyncio.create_task(reducing.Reducer.read(site, Mock(), 0))
        await asyncio.sleep(0)
        reading.cancel()
        await asyncio.wait([site._planned[1]])

    asyncio.run(main())
    gc.collect()
    assert "never retrieved" not in caplog.text
