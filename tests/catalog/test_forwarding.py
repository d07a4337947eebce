"""Gateways on one SQLite store, which send their changes to a sequencer."""

import asyncio
import contextlib
from types import SimpleNamespace

import pytest

from cubelake.catalog.entries import decode_entry
from cubelake.catalog.log import forwarding
from cubelake.catalog.log.forwarding import Forwarder, PlaceBatch
from cubelake.catalog.records import Open
from cubelake.errors import Unavailable
from cubelake.transport import Reply
from tests.catalog.test_replica import LogReplicas, gateway


class Link:
    """To the sequencer. It keeps every call, so that a test can deliver it again."""

    name, serving = "z", True

    def __init__(self, sequencer):
        self.small, self.calls, self.fault = self, [], None
        self.deliver = Forwarder(sequencer, None).handlers[PlaceBatch]

    def is_late(self):
        return False

    async def call(self, call, body):
        self.calls.append((call, *body))
        if self.fault == "paused":
            await asyncio.Event().wait()
        news = await self.deliver(call, *body)
        if self.fault == "reply lost":
            raise Unavailable("cannot be reached")
        return Reply(news)


@contextlib.asynccontextmanager
async def site(folder, others):
    """Every gateway has begun its era."""
    log = LogReplicas()
    async with contextlib.AsyncExitStack() as stack:
        starting = (gateway(folder / "catalog", log) for _ in range(others + 1))
        sequencer, *origins = [await stack.enter_async_context(one) for one in starting]
        link = Link(sequencer)
        for replica in (*origins, sequencer):
            await replica.propose(Open([], "first", 0))
        for origin in origins:
            gateways = SimpleNamespace(name="a", siblings=[link])
            origin.forward = Forwarder(origin, gateways).place
        yield log, sequencer, link, origins


def writers_in(log):
    records = [one for _, entry in sorted(log.entries.items()) for one in decode_entry(entry)]
    return [one.writer for one in records if isinstance(one, Open) and one.writer != "first"]


def test_twelve_gateways_share_entries_and_lose_no_race(tmp_path, monkeypatch):
    monkeypatch.setattr(forwarding, "LEAST_PATIENCE", 60)
    monkeypatch.setattr(forwarding, "MOST_PATIENCE", 60)

    async def main():
        async with site(tmp_path, 12) as (_, sequencer, link, origins):
            append, appended = sequencer.store.append, []

            async def append_once_all_have_asked(*arguments):
                while len(link.calls) < len(origins):
                    await asyncio.sleep(0.01)
                appended.append(await append(*arguments))
                return appended[-1]

            sequencer.store.append = append_once_all_have_asked
            asked = {f"{at} {n}": one for at, one in enumerate(origins) for n in range(3)}
            volumes = await asyncio.gather(*(asked[w].propose(Open([], w, 0)) for w in asked))
            assert appended in ([True], [True, True])
            for (writer, origin), volume in zip(asked.items(), volumes, strict=True):
                assert origin.view.volumes[volume].writer == (writer, 0)

    asyncio.run(main())


@pytest.mark.parametrize("fault", ["paused", "reply lost"])
def test_a_change_takes_effect_once_however_late_and_often_the_sequencer_gets_it(tmp_path, fault):
    async def main():
        async with site(tmp_path, 1) as (log, _, link, [origin]):
            link.fault = fault
            for writer in "one", "two":
                volume = await origin.propose(Open([], writer, 0))
                assert origin.view.volumes[volume].writer == (writer, 0)
            for _ in range(2):
                await link.deliver(*link.calls[0])
            assert writers_in(log) == ["one", "two"]

    asyncio.run(main())


def test_a_sequencer_that_started_from_a_later_checkpoint_takes_no_earlier_change(tmp_path):
    async def main():
        async with site(tmp_path, 1) as (log, _, link, [origin]):
            await origin.propose(Open([], "one", 0))
            await origin.checkpoint()
            async with gateway(tmp_path / "catalog", log) as restarted:
                await restarted.sync()
                with pytest.raises(Unavailable, match="cannot tell"):
                    await Link(restarted).deliver(*link.calls[0])
            assert writers_in(log) == ["one"]

    asyncio.run(main())


def test_a_change_that_was_given_up_never_follows_a_later_one(tmp_path, monkeypatch):
    monkeypatch.setattr(forwarding, "LEAST_PATIENCE", 60)
    monkeypatch.setattr(forwarding, "MOST_PATIENCE", 60)

    async def main():
        async with site(tmp_path, 1) as (log, _, link, [origin]):
            link.fault = "paused"
            given_up = asyncio.create_task(origin.propose(Open([], "one", 0)))
            while not link.calls:
                await asyncio.sleep(0.01)
            given_up.cancel()
            link.fault = None
            await origin.propose(Open([], "two", 0))
            await link.deliver(*link.calls[0])
            assert writers_in(log) == ["two"]

    asyncio.run(main())


def test_the_change_that_shares_an_entry_with_a_new_era_gets_its_own_outcome(tmp_path):
    async def main():
        log = LogReplicas()
        for volume in 1, 2, 3:
            async with gateway(tmp_path / "catalog", log) as restarted:
                assert await restarted.propose(Open([], "one", 0)) == volume

    asyncio.run(main())
