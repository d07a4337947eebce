"""Subscribers who share polls, against real catalogs with no servers."""

import asyncio
from collections import Counter
from types import SimpleNamespace

import pytest

from cubelake.config import Settings
from cubelake.errors import Overloaded
from cubelake.gateway.subscriptions.calls import AwaitChange, Followed, Look
from cubelake.gateway.subscriptions.crowd import BYTES_A_PLACE, PLACES_EACH, Crowd
from cubelake.gateway.subscriptions.follower import Follower
from cubelake.gateway.subscriptions.poller import Lookout
from cubelake.gateway.subscriptions.position import Position
from tests.simulations.paper import NAME, Site, date
from tests.simulations.test_between_sites import Routes


class Lake:
    def __init__(self):
        self.site, self.crowd, self.calls = Site("orca"), Crowd(), Counter()
        self.news, self.awaited = asyncio.Event(), asyncio.Event()
        self.site.save(0, 1)
        self.routes = Routes([self.site])
        self._ask, self.routes.ask = self.routes.ask, self.ask

    async def ask(self, site, call, expected):
        self.calls[type(call)] += 1
        if isinstance(call, AwaitChange):
            self.awaited.set()
            return await self.news.wait()
        return await self._ask(site, call, expected)

    def poll(self, subject, after=None, wait=0.0, sees=None):
        reader, turn = SimpleNamespace(subject=subject, sees=sees), self.crowd.looking
        lookout = Lookout(None, self.routes, Settings(), None, Followed(NAME), reader, None, turn)
        position = Position.parse(after) if after else Position()
        return asyncio.create_task(self.crowd.poll(Follower(lookout), position, None, wait, 1000))


def dates(batch):
    return [event.key["date"] for event in batch.events]


def test_a_crowd_costs_the_sites_what_one_subscriber_does_though_the_first_leaves():
    async def scenario():
        lake = Lake()
        firsts = await asyncio.gather(*(lake.poll(f"analyst-{n}") for n in range(200)))
        assert [*map(dates, firsts)] == [[date(0)]] * 200
        polls = [lake.poll(f"analyst-{n}", firsts[n].position, 50 + n / 100) for n in range(200)]
        await lake.awaited.wait()
        polls.pop(0).cancel()
        lake.site.save(1, 2)
        lake.news.set()
        assert [*map(dates, await asyncio.gather(*polls))] == [[date(1)]] * 199
        assert lake.calls == {Look: 3, AwaitChange: 1}

    asyncio.run(scenario())


def test_a_call_that_does_not_wait_hears_of_a_step_that_a_waiting_one_has_yet_to():
    async def scenario():
        lake = Lake()
        head = (await lake.poll("ana")).position
        waiting = lake.poll("ana", head, 60)
        await lake.awaited.wait()
        lake.site.save(1, 2)
        assert dates(await lake.poll("ben", head)) == [date(1)]
        waiting.cancel()

    asyncio.run(scenario())


def test_a_crowd_has_young_objects_collected_as_it_passes_and_one_subscriber_does_not(monkeypatch):
    async def pass_through(at_once):
        turnstile = Crowd().turnstile
        for _ in range(600 // at_once):
            await asyncio.gather(*(turnstile.enter(str(n)) for n in range(at_once)))
            while not turnstile._line.has_room:
                await asyncio.sleep(0)

    monkeypatch.setattr("gc.collect", (collected := []).append)
    asyncio.run(pass_through(1))
    assert not collected
    asyncio.run(pass_through(600))
    assert collected == [1, 1]


def test_readers_of_other_projects_share_nothing():
    async def scenario():
        lake = Lake()
        await asyncio.gather(lake.poll("ana", sees=("a",)), lake.poll("ben", sees=("b",)))
        return lake.calls[Look]

    assert asyncio.run(scenario()) == 2


def test_an_analysts_open_calls_are_bounded_by_their_size():
    crowd = Crowd()
    with crowd.admitting("greedy", PLACES_EACH * BYTES_A_PLACE), crowd.admitting("modest", 100):  # noqa: SIM117
        with pytest.raises(Overloaded), crowd.admitting("greedy", 100):
            pass
