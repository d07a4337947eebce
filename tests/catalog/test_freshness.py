"""Gateways on one SQLite store, which post on three noticeboards as they do with etcd."""

import asyncio
import contextlib
import itertools
import math

import pytest

from cubelake.catalog.log import freshness
from cubelake.catalog.log.freshness import Freshness
from cubelake.catalog.log.noticeboard import Noticeboard
from cubelake.catalog.records import Drain
from cubelake.errors import Unavailable
from cubelake.host.process import Background
from tests.catalog.test_replica import LogReplicas, gateway

PAIRS = list(itertools.combinations(range(3), 2))


class Link:
    """From one gateway to one board."""

    def __init__(self, board):
        self.name, self.board, self.fault, self.calls = "a-board", board, None, 0

    def begin(self, call):
        self.calls += 1
        reply = asyncio.get_running_loop().create_future()
        if self.fault == "dead":
            reply.set_exception(Unavailable("cannot be reached"))
        elif self.fault != "paused":
            reply.set_result(self.board.handlers[type(call)].begin(call))
        return reply


class Gateway:
    def __init__(self, replica, boards, background):
        self.replica, self.links, self.store_reads = replica, list(map(Link, boards)), 0
        replica.shortcut, read = Freshness(replica, self.links), replica.store.read
        background.repeat(replica.shortcut.serve, 0)

        def counted(after):
            self.store_reads += 1
            return read(after)

        replica.store.read = counted

    def reach(self, numbers, fault="dead"):
        for number, link in enumerate(self.links):
            link.fault = None if number in numbers else fault

    async def drain(self, name):
        await self.replica.propose(Drain(name, True))

    async def draining(self):
        return set((await self.replica.current()).draining)


@contextlib.asynccontextmanager
async def site(folder, count):
    """Each gateway knows every board's turn. Nothing but the boards tells it of news."""
    log, boards, background = LogReplicas(), [Noticeboard() for _ in range(3)], Background()
    log.highest = lambda: 0
    async with contextlib.AsyncExitStack() as stack:
        stack.callback(background.cancel)
        starting = (gateway(folder / "catalog", log) for _ in range(count))
        own = [Gateway(await stack.enter_async_context(g), boards, background) for g in starting]
        for one in own * 2:  # The first post changes the turns.
            for link in one.links:
                one.replica.shortcut.note_turn(link, link.board.turn)
            await one.replica.sync()
            one.store_reads = 0
        yield boards, own


@pytest.fixture(autouse=True)
def no_clock(monkeypatch):
    monkeypatch.setattr(freshness, "STORE_READ_WITHIN", math.inf)
    monkeypatch.setattr(freshness, "NEWS_WAIT", 60)


@pytest.mark.parametrize("fault", ["dead", "paused"])
def test_any_two_boards_tell_what_any_two_were_told(tmp_path, fault):
    async def main():
        async with site(tmp_path, 2) as (_, (writer, reader)):
            for written, read in itertools.product(PAIRS, PAIRS):
                writer.reach(written, fault)
                reader.reach(read, fault)
                await writer.drain(name := f"{written} {read}")
                assert name in await reader.draining()
            assert not reader.store_reads

    asyncio.run(main())


def test_a_round_asks_two_boards_for_all_who_wait_however_many_gateways(tmp_path, monkeypatch):
    monkeypatch.setattr(freshness, "OTHERS_AFTER", 60)

    async def main():
        async with site(tmp_path, 11) as (_, (reader, *others)):
            for number, other in enumerate(others):
                await other.drain(str(number))
            before = sum(link.calls for link in reader.links)
            assert set(map(len, await asyncio.gather(*(reader.draining() for _ in "abc")))) == {10}
            assert (sum(link.calls for link in reader.links) - before, reader.store_reads) == (2, 0)

    asyncio.run(main())


@pytest.mark.parametrize("fault", ["dead", "paused"])
def test_a_board_that_has_forgotten_counts_only_once_the_store_is_read(tmp_path, fault):
    async def main():
        async with site(tmp_path, 2) as (boards, (writer, reader)):
            writer.reach([0, 1])
            reader.reach([1, 2], fault)
            await writer.drain("a")
            boards[1].clear(reader.replica.state.generation)
            for _ in range(2):
                assert await reader.draining() == {"a"}
                assert reader.store_reads == 1

    asyncio.run(main())


def test_a_board_that_has_forgotten_is_gone_round_without_the_store(tmp_path, monkeypatch):
    """Its member may have been the leader, and then the store answers nobody for a second."""
    monkeypatch.setattr(freshness, "OTHERS_AFTER", 60)

    async def main():
        async with site(tmp_path, 2) as (boards, (writer, reader)):
            await writer.drain("a")
            boards[0].clear()
            assert (await reader.draining(), reader.store_reads) == ({"a"}, 0)

    asyncio.run(main())


@pytest.mark.parametrize("learns_from", ["a board", "the store"])
def test_what_one_read_has_shown_the_next_shows_though_its_writer_failed(tmp_path, learns_from):
    async def main():
        async with site(tmp_path, 3) as (_, (writer, first, second)):
            await writer.drain("a")
            writer.reach([0])
            first.reach([0, 1])
            second.reach([1, 2])
            await second.draining()
            calls, writing = writer.links[0].calls, asyncio.create_task(writer.drain("b"))
            while writer.links[0].calls == calls:
                await asyncio.sleep(0.01)
            learn = first.replica.current if learns_from == "a board" else first.replica.sync
            assert "b" in (await learn()).draining
            assert "b" in await second.draining()
            assert "b" not in writer.replica.view.draining and not writing.done()
            writer.reach(range(3))
            await writing

    asyncio.run(main())


def test_an_entry_that_no_board_keeps_comes_from_the_store(tmp_path, monkeypatch):
    async def main():
        async with site(tmp_path, 2) as (_, (writer, reader)):
            await writer.drain("a")
            monkeypatch.setattr(freshness, "ENTRY_BYTES", 0)
            await writer.drain("b")
            assert (await reader.draining(), reader.store_reads) == ({"a", "b"}, 1)

    asyncio.run(main())


def test_a_gateway_that_missed_a_rebuild_of_the_store_sees_what_follows_it(tmp_path):
    async def main():
        async with site(tmp_path, 2) as (_, (writer, reader)):
            await writer.drain("a")
            old = (await reader.replica.current()).generation, reader.replica.state.index
            await writer.replica.store.stop_appends(old[0])
            await writer.drain("b")
            await reader.replica.shortcut.post(*old)  # as if it had been held up on its way
            assert await reader.draining() == {"a", "b"}

    asyncio.run(main())
