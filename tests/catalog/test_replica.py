"""A replica on a real SQLite store, with log replicas in memory."""

import asyncio
import contextlib
import copy
import sqlite3
import time

import pytest

from cubelake.catalog.log.log_replicas import Recovered
from cubelake.catalog.log.replica import FRESH_FOR, Replica
from cubelake.catalog.records import Drain, NameHolders
from cubelake.catalog.stores import sqlite
from cubelake.catalog.stores.base import Checkpoint
from cubelake.catalog.stores.sqlite import SqliteStore
from cubelake.errors import Conflict, Unavailable
from cubelake.host.process import Background
from cubelake.runtime import Runtime


class LogReplicas:
    def __init__(self):
        self.checkpoint, self.entries = Checkpoint(0, 0, b""), {}

    def highest(self):
        return max(self.entries, default=0)

    async def hear(self):
        return []

    def doubt(self, standings, state):
        return None

    def doubt_rebuild(self, standings, state):
        return None

    def require_whole(self, recovered, state):
        pass

    async def save_entry(self, generation, before, entry):
        if self.entries.setdefault(before.entry + 1, entry) != entry:
            raise Conflict("taken")

    def check_owner(self, state):
        pass

    def refuse_forked(self, standings, state):
        pass

    def outside(self, state):
        return []

    async def save_checkpoint(self, checkpoint, before):
        self.checkpoint = checkpoint

    async def recover(self):
        later = range(self.checkpoint.index + 1, max(self.entries, default=0) + 1)
        return Recovered(self.checkpoint, [self.entries[index] for index in later])


@contextlib.asynccontextmanager
async def gateway(path, log_replicas, wait=30):
    store, background = SqliteStore(path), Background()
    replica = Replica(store, log_replicas, wait)
    replica.start(background)
    try:
        yield replica
    finally:
        background.cancel()
        await store.close()


def set_back(path, *statements):
    with contextlib.closing(sqlite3.connect(path, isolation_level=None)) as database:
        for statement in statements:
            database.execute(statement)


@pytest.mark.parametrize("call", ["sync", "propose"])
def test_a_cancellation_that_comes_with_the_answer_is_not_lost(call):
    """A caller that ran on would take a pin or a volume after its owner had cleaned up."""

    async def main():
        replica = Replica(None, LogReplicas(), 30)
        work = replica.sync() if call == "sync" else replica.propose(Drain("a", True))
        task = asyncio.create_task(work)
        await asyncio.sleep(0)
        (waiter,) = replica._readers.waiters or replica._proposals.waiters
        waiter.answer.set_result(1)
        task.cancel()
        await asyncio.wait([task])
        assert task.cancelled()

    asyncio.run(main())


def test_a_store_copied_just_before_its_last_entry_was_shown_hides_nothing(tmp_path):
    async def main():
        path, log_replicas = tmp_path / "catalog", LogReplicas()
        async with gateway(path, log_replicas) as replica:
            await replica.propose(Drain("a", True))
        set_back(path, "UPDATE state SET shown = shown - 1")
        async with gateway(path, log_replicas) as replica:
            assert (await replica.sync()).draining == {"a"}

    asyncio.run(main())


def test_a_preloaded_catalog_is_not_ready_until_it_has_caught_up(tmp_path):
    async def main():
        path, log_replicas = tmp_path / "catalog", LogReplicas()
        async with gateway(path, log_replicas) as first:
            await first.propose(Drain("a", True))
            await first.checkpoint()
            await first.propose(Drain("b", True))
        async with gateway(path, log_replicas) as replica:
            await replica.preload()
            assert replica.view.draining == {"a"} and not replica.ready
            assert (await replica.sync()).draining == {"a", "b"}

    asyncio.run(main())


def test_a_gateway_still_remembers_the_catalog_for_a_rescue_once_its_store_has_restarted(tmp_path):
    class Restarted:
        def is_confirmed(self):
            return False

        def may_have_restarted(self, since):
            return True

    async def remembers(replica):
        return (await replica.recollect(None, b"")).value.ready

    async def main():
        path, log_replicas = tmp_path / "catalog", LogReplicas()
        async with gateway(path, log_replicas) as replica:
            await replica.propose(Drain("a", True))
            await replica.checkpoint()
            replica._read_wait = 0.3
            replica.witness, log_replicas.doubt = Restarted(), lambda *_: "a node is silent"
            with pytest.raises(Unavailable):
                await replica.sync()
            assert not replica.ready and await remembers(replica)
        async with gateway(path, log_replicas) as later:
            await later.preload()
            assert not await remembers(later)

    asyncio.run(main())


def test_a_lagging_gateway_leaves_nothing_out_of_its_checkpoint(tmp_path):
    async def main():
        path, log_replicas = tmp_path / "catalog", LogReplicas()
        async with gateway(path, log_replicas) as first, gateway(path, log_replicas) as lagging:
            await lagging.sync()
            await first.propose(Drain("a", True))
            await lagging.checkpoint()
            assert log_replicas.checkpoint.index == first.state.index

    asyncio.run(main())


def test_a_lagging_gateway_does_not_write_over_what_an_old_store_forgot(tmp_path):
    async def main():
        path, log_replicas = tmp_path / "catalog", LogReplicas()
        async with gateway(path, log_replicas) as first, gateway(path, log_replicas) as lagging:
            await lagging.sync()
            await first.propose(Drain("a", True))
            set_back(
                path,
                "DELETE FROM entries WHERE number = (SELECT head FROM state)",
                "UPDATE state SET head = head - 1, shown = shown - 1",
            )
            with contextlib.suppress(Unavailable):
                await lagging.propose(Drain("b", True))
            assert "a" in (await lagging.sync()).draining

    asyncio.run(main())


def test_an_index_is_not_given_out_twice_before_a_heartbeat_tells_of_the_first(tmp_path):
    async def main():
        path, log_replicas = tmp_path / "catalog", LogReplicas()
        async with gateway(path, log_replicas) as first, gateway(path, log_replicas) as lagging:
            await lagging.sync()
            heard = log_replicas.highest()
            await first.propose(Drain("a", True))
            set_back(
                path,
                "DELETE FROM entries WHERE number = (SELECT head FROM state)",
                "UPDATE state SET head = head - 1, shown = shown - 1",
            )
            log_replicas.highest = lambda: heard
            with pytest.raises(Unavailable):
                await lagging.propose(Drain("b", True))
            assert (await lagging.sync()).draining == {"a"}

    asyncio.run(main())


DAMAGE = [
    "ALTER TABLE state RENAME COLUMN checkpoint TO checkpoinu",
    "UPDATE entries SET entry = x'0278' || substr(entry, 9)",
    "UPDATE chunks SET chunk = substr(chunk, 2)",
    "UPDATE state SET head = head + 64",
    "UPDATE state SET head = head + 1, shown = shown + 1",
    "UPDATE state SET checkpoint = checkpoint + 2",
    "UPDATE state SET shown = 'x'",
    "DELETE FROM state",
]


@pytest.mark.parametrize("damage", DAMAGE)
def test_a_damaged_store_is_rebuilt_from_the_nodes(tmp_path, damage):
    async def main():
        path, log_replicas = tmp_path / "catalog", LogReplicas()
        async with gateway(path, log_replicas) as replica:
            await replica.propose(Drain("a", True))
            await replica.propose(Drain("b", True))
        set_back(path, damage)
        async with gateway(path, log_replicas) as replica:
            assert (await replica.sync()).draining == {"a", "b"}

    asyncio.run(main())


def test_gateways_do_not_part_ways_when_the_write_ahead_log_is_deleted(tmp_path):
    async def main():
        path, log_replicas = tmp_path / "catalog", LogReplicas()
        async with gateway(path, log_replicas) as first:
            await first.propose(Drain("a", True))
            for suffix in ("-wal", "-shm"):
                (tmp_path / f"catalog{suffix}").unlink()
            assert (await first.sync()).draining == {"a"}
            async with gateway(path, log_replicas) as second:
                await second.propose(Drain("b", True))
                assert (await first.sync()).draining == {"a", "b"}
        assert list(tmp_path.glob("catalog.aside-*"))

    asyncio.run(main())


def test_a_store_that_keeps_giving_io_errors_is_rebuilt(tmp_path, monkeypatch):
    """As after its files were overwritten under an open connection."""
    path, read_state = tmp_path / "catalog", sqlite._state

    def failing(database):
        if not list(tmp_path.glob("catalog.aside-*")):
            error = sqlite3.OperationalError("disk I/O error")
            error.sqlite_errorcode = sqlite3.SQLITE_IOERR
            raise error
        return read_state(database)

    async def main():
        async with gateway(path, LogReplicas()) as replica:
            await replica.propose(Drain("a", True))
            monkeypatch.setattr(sqlite, "STUCK_AFTER", 0.2)
            monkeypatch.setattr(sqlite, "_state", failing)
            assert (await replica.sync()).draining == {"a"}

    asyncio.run(main())


def test_a_rebuild_loses_nothing_that_another_gateway_commits_meanwhile(tmp_path):
    async def main():
        path, log_replicas = tmp_path / "catalog", LogReplicas()
        async with gateway(path, log_replicas) as doubter, gateway(path, log_replicas) as other:
            await other.propose(Drain("a", True))
            await doubter.sync()

            async def overtaken():
                del log_replicas.recover
                recovered = await log_replicas.recover()
                await other.propose(Drain("b", True))
                return recovered

            log_replicas.recover = overtaken
            doubter._refuted = generation = doubter.state.generation  # Only it met the damage.
            assert (await doubter.sync()).draining == {"a", "b"}
            assert doubter.state.generation != generation

    asyncio.run(main())


def test_a_rebuild_does_not_starve_while_another_gateway_keeps_committing(tmp_path):
    async def main():
        path, log_replicas, attempts = tmp_path / "catalog", LogReplicas(), []
        async with gateway(path, log_replicas) as doubter, gateway(path, log_replicas) as other:
            await other.propose(Drain("a", True))
            await doubter.sync()
            rival = copy.copy(log_replicas)

            async def always_overtaken():
                recovered = await log_replicas.recover()
                attempts.append(name := f"n{len(attempts)}")
                assert len(attempts) < 10
                with contextlib.suppress(Unavailable):  # It then helps with the rebuild.
                    await other.propose(Drain(name, True))
                return recovered

            rival.recover, doubter.log_replicas = always_overtaken, rival
            doubter._refuted = generation = doubter.state.generation
            assert (await doubter.sync()).draining >= {"a", "n0"}
            assert doubter.state.generation != generation and len(attempts) == 2

    asyncio.run(main())


def flip_a_bit_in(table):
    """In the file itself, under the connections that have its pages in memory."""

    def flip(path):
        with contextlib.closing(sqlite3.connect(path, isolation_level=None)) as database:
            database.execute("PRAGMA wal_checkpoint(TRUNCATE)")
            query = "SELECT rootpage FROM sqlite_master WHERE name = ?"
            ((page,),) = database.execute(query, (table,)).fetchall()
        with path.open("r+b") as file:
            file.seek((page - 1) * 4096)
            file.write(b"\x0c")  # for the 0x0d that begins a table's page

    return flip


@pytest.mark.parametrize("damage", [*DAMAGE, flip_a_bit_in("chunks"), flip_a_bit_in("entries")])
def test_a_scrub_mends_the_store_while_the_nodes_still_can(tmp_path, damage):
    async def main():
        path, log_replicas = tmp_path / "catalog", LogReplicas()
        async with gateway(path, log_replicas) as replica:
            await replica.propose(Drain("a", True))
            generation = replica.state.generation
            await replica.scrub()
            await replica.propose(Drain("b", True))
            assert replica.state.generation == generation
            damage(path) if callable(damage) else set_back(path, damage)
            await replica.scrub()
            await replica.sync()
        log_replicas.recover = None  # They are lost.
        async with gateway(path, log_replicas, wait=5) as replica:
            assert (await replica.sync()).draining == {"a", "b"}

    asyncio.run(main())


def test_a_store_that_the_nodes_could_not_replace_is_not_scrubbed(tmp_path):
    async def main():
        path, log_replicas = tmp_path / "catalog", LogReplicas()
        async with gateway(path, log_replicas) as replica:
            generation = (await replica.sync()).generation
            set_back(path, "UPDATE chunks SET chunk = substr(chunk, 2)")
            log_replicas.doubt_rebuild = lambda *_: "two nodes are silent"
            await replica.scrub()
            assert (await replica.sync()).generation == generation

    asyncio.run(main())


def test_nodes_are_told_only_an_index_that_is_trusted_and_fresh(tmp_path, monkeypatch):
    async def main():
        async with gateway(tmp_path / "catalog", LogReplicas()) as replica:
            await replica.propose(Drain("a", True))
            await replica.sync()
            now = time.monotonic()
            monkeypatch.setattr(Runtime, "monotonic", lambda _: now)
            await replica.sync()
            assert replica.fresh_index == replica.state.index > 0
            now += FRESH_FOR + 0.01
            assert replica.fresh_index == 0
            await replica.sync()
            with pytest.raises(Unavailable):
                replica._refute(replica.state.generation, "a node knows more")
            assert replica.fresh_index == 0

    asyncio.run(main())


@pytest.mark.parametrize("store_is_set_back", [False, True])
def test_a_read_sees_what_another_gateway_has_just_committed(tmp_path, store_is_set_back):
    """Either the store or the nodes may be the only ones to show it."""

    async def main():
        path, log_replicas = tmp_path / "catalog", LogReplicas()
        async with gateway(path, log_replicas) as writer, gateway(path, log_replicas) as reader:
            await reader.sync()
            heard = log_replicas.highest()
            await writer.propose(Drain("a", True))
            if store_is_set_back:
                set_back(
                    path,
                    "DELETE FROM entries WHERE number = (SELECT head FROM state)",
                    "UPDATE state SET head = head - 1, shown = shown - 1",
                )
            else:
                log_replicas.highest = lambda: heard
            assert (await reader.current()).draining == {"a"}

    asyncio.run(main())


@pytest.mark.parametrize("trimmed", [False, True])
def test_a_lagging_gateway_loads_a_checkpoint_only_if_entries_are_gone(tmp_path, trimmed):
    async def main():
        path, log_replicas = tmp_path / "catalog", LogReplicas()
        async with gateway(path, log_replicas) as first, gateway(path, log_replicas) as lagging:
            await lagging.sync()
            before = lagging.state
            for name in "ab":
                await first.propose(Drain(name, True))
                if trimmed:
                    await first.checkpoint()
            assert (await lagging.sync()).draining == {"a", "b"}
            assert (lagging.state is not before) == trimmed

    asyncio.run(main())


def test_a_node_that_the_last_entry_takes_back_is_awaited(tmp_path):
    """The store is a copy from just before that entry was marked as committed."""

    async def main():
        path, log_replicas = tmp_path / "catalog", LogReplicas()
        async with gateway(path, log_replicas) as replica:
            await replica.propose(NameHolders([*"abc"]))
            await replica.propose(NameHolders([*"abcd"]))
        set_back(path, "UPDATE state SET shown = shown - 1")
        log_replicas.doubt = lambda _, state: "d" in state.tables.log_holders and "awaits d"
        async with gateway(path, log_replicas, wait=2) as replica:
            with pytest.raises(Unavailable, match="awaits d"):
                await replica.sync()

    asyncio.run(main())


def test_a_gateway_without_its_store_pins_only_what_its_siblings_still_have():
    replica = Replica(None, LogReplicas(), 1.0)
    replica.committed_elsewhere = 40
    with replica.pinned():
        assert replica.oldest_pin() == 40


def test_a_checkpoint_that_loads_slowly_takes_back_no_acknowledged_change(tmp_path):
    """Reads and siblings rely on the state without asking the store, so it must never go back."""

    async def main():
        path, log_replicas = tmp_path / "catalog", LogReplicas()
        async with gateway(path, log_replicas) as other, gateway(path, log_replicas) as lagging:
            mark = (await lagging.sync()).index
            for name in "ab":  # A checkpoint trims what the one before it covers.
                await other.propose(Drain(name, True))
                await other.checkpoint()
            news = [entry for index, entry in log_replicas.entries.items() if index > mark]
            load, read, seen = lagging.store.load_checkpoint, lagging.store.read, []

            async def load_slowly():
                lagging.apply_committed(mark + 1, news)
                await lagging.propose(Drain("c", True))
                lagging.store.read = look_and_read
                return await load()

            async def look_and_read(after):
                seen.append(set(lagging.view.draining))
                return await read(after)

            lagging.store.load_checkpoint = load_slowly
            await lagging.sync()
            assert seen == [{"a", "b", "c"}]

    asyncio.run(main())
