"""A gateway's fetching of the provider's keys."""

import asyncio

import pytest

from cubelake.security import provider
from tests.security.test_claims import CONFIG


@pytest.mark.parametrize("turns", range(8))
def test_a_replaced_provider_stops_at_whatever_moment(turns, monkeypatch, tmp_path):
    async def refuse(issuer):
        raise OSError("down")

    async def pass_turns(count):
        for _ in range(count):
            await asyncio.sleep(0)

    async def scenario():
        fetching = asyncio.create_task(provider.Provider(CONFIG, "lynx", tmp_path).keep_fresh())
        await pass_turns(turns)
        fetching.cancel()
        await pass_turns(20)
        assert fetching.cancelled()

    monkeypatch.setattr(provider, "_fetch_published", refuse)
    asyncio.run(scenario())
