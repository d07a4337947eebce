import asyncio
from types import SimpleNamespace

import msgspec
import numpy as np
import pytest

from cubelake.errors import Unavailable
from cubelake.model.slices import table_of
from cubelake.node.calls import Holders, ReadShards, ShardInfo, SourceNode
from cubelake.node.shards import gathering
from cubelake.node.shards.gathering import Gatherer, Peers, Wanted
from cubelake.node.shards.reading import drive
from cubelake.transport import Reply

INFO = ShardInfo(
    stripe=1,
    index=0,
    data_shards=1,
    parity_shards=0,
    length=1 << 20,
    mark=0,
    cuts=[],
    volumes=[],
    family=0,
    fields=1,
    bytes=1,
)
HOLDERS = msgspec.msgpack.encode([Holders([1], [SourceNode("own", "", 0)], [])])


def peers_of(read_own):
    """Every machine leaves everything to its disks."""

    async def read_machine(source, call, ranges, size):
        return Reply(list(range(len(call.parts))))

    peers = Peers(None, "own", read_own)
    peers.read_machine = read_machine
    return peers


def test_large_reads_take_turns_and_small_ones_pass_them(monkeypatch):
    monkeypatch.setattr(gathering, "QUEUED_FROM", 50)
    monkeypatch.setattr(gathering, "MOST_BYTES", 150)

    def steps(size):
        return len((yield Wanted(np.array([[1, 0, size, 0]]), {1: INFO})))

    async def scene():
        asked, disk = asyncio.Queue(), asyncio.Event()

        async def read_own(call):
            asked.put_nowait(size := int(call.table[0, -1]))
            await disk.wait()
            return Reply(b"\1", [bytes(size)])

        peers, reads = peers_of(read_own), []
        for size, is_let_in in [(100, True), (101, True), (102, False), (103, False), (9, True)]:
            gatherer = Gatherer(peers, HOLDERS, bulk=True)
            reads.append(asyncio.create_task(drive(steps(size), None, gatherer)))
            if is_let_in:
                assert await asked.get() == size
            while size > 50 and peers.gathering.present < sum(range(100, size + 1)):
                await asyncio.sleep(0)
        assert asked.empty()
        reads[0].cancel()
        assert await asked.get() == 102
        disk.set()
        assert await asyncio.gather(*reads[1:]) == [101, 102, 103, 9]
        assert not peers.gathering.present

    asyncio.run(scene())


def test_a_call_allows_for_a_busy_hard_disk_that_reads_through_its_gaps(monkeypatch):
    class Peer:
        peer = SimpleNamespace(received=0)

        async def call(self, call, timeout, large_reply, bundling):
            return Reply(timeout)

    peers, starts = Peers(None, "own", None), np.arange(4096) << 16
    ranges = np.column_stack([np.ones_like(starts), starts, np.full_like(starts, 2048)])
    monkeypatch.setattr(peers, "to", lambda *_, bulk: Peer())
    call = ReadShards(0, ranges.tobytes(), False)
    reply = asyncio.run(peers.read(SourceNode("other", "", 0), call, ranges))
    assert reply.value > 30 * starts[-1] / 150e6  # It may be one of 30 such reads.


@pytest.mark.parametrize(("sound", "calls"), [(b"\0", 2), (b"\1", 4)])
def test_shards_that_were_checked_and_fall_short_are_not_asked_again(sound, calls):
    """Bytes that their node calls sound may have been damaged on the way, so those are."""
    asked = []

    async def read_own(call):
        asked.append(call.verify)
        digest = call.digest(sound, [bytes(10)]) if call.with_digest else b""
        return Reply(sound + digest, [bytes(10)])

    def steps():
        for failures in range(4):
            yield Wanted(np.array([[1, 0, 10, failures]]), {1: INFO})

    async def scene():
        await drive(steps(), None, Gatherer(peers_of(read_own), HOLDERS, bulk=False))

    asyncio.run(scene())
    assert asked == [False, True, True, True][:calls]


def test_bytes_that_did_not_come_in_time_are_not_checked_for_damage():
    asked, infos = [], {n: msgspec.structs.replace(INFO, stripe=n) for n in (1, 2)}
    holders = [Holders([n], [SourceNode(name, "", 0)], []) for n, name in [(1, "late"), (2, "b")]]

    async def read(source, call, ranges):
        asked.append((source.name, call.verify))
        if source.name == "late":
            raise Unavailable("it did not answer in time")
        return Reply(b"\1", [bytes(10)])

    def steps():
        yield Wanted(np.array([[1, 0, 10, 0], [2, 0, 10, 0]]), infos)
        for stripe in (1, 1, 2):
            assert len((yield Wanted(np.array([[stripe, 0, 10, 1]]), infos))) == 10

    peers = peers_of(None)
    peers.read = read
    gatherer = Gatherer(peers, msgspec.msgpack.encode(holders), bulk=False)
    asyncio.run(drive(steps(), None, gatherer))
    assert asked == [("late", False), ("b", False), ("b", True)]
    assert gatherer.unreached
    assert not gatherer.short


@pytest.mark.parametrize("left", ["", "B", "abcdABCD"])
def test_a_rebuild_makes_one_call_to_each_machine_and_one_to_each_disk_that_is_left(left):
    homes = {1: "xabcd", 2: "BxdAC", 3: "cDxBa"}  # x is down, and b and B are in one machine.
    rng, code, shards, infos, asked = np.random.default_rng(1), gathering.code_of(3, 2), {}, {}, []
    for stripe in homes:
        data = [rng.bytes(4096) for _ in range(3)]
        shards[stripe] = data + list(map(bytes, code.parity(data)))
        shape = {"data_shards": 3, "parity_shards": 2, "length": 4096}
        infos[stripe] = msgspec.structs.replace(INFO, stripe=stripe, **shape)

    def copy(disk, index_of, ranges):
        rows = table_of(ranges, 3)
        assert all(homes[n][index_of(n)] == disk for n, _, _ in rows)
        return b"".join(shards[n][index_of(n)][at : at + size] for n, at, size in rows)

    async def read(source, call, ranges):
        asked.append(source.name)
        return Reply(b"\1" * len(ranges), [copy(source.name, call.index_of, call.ranges)])

    async def read_machine(source, call, ranges, size):
        machines.append(source.node)
        assert {part.disk.lower() for part in call.parts} == {source.node}
        given = [part for part in call.parts if part.disk not in left]
        body = b"".join(copy(disk, lambda _, own=own: own, rows) for disk, own, rows in given)
        return Reply([at for at, part in enumerate(call.parts) if part.disk in left], [body])

    peers, machines = Peers(None, "a", None), []
    peers.share_among(12)
    peers.read, peers.read_machine = read, read_machine
    sources = {disk: SourceNode(disk, "", 0, disk.lower()) for disk in "abcdABCD"}
    holders = [Holders([n], list(map(sources.get, home)), []) for n, home in homes.items()]
    ranges = [(n, 4096 * home.index("x") + 7 * n, 100 * n, 0) for n, home in homes.items()]
    gatherer = Gatherer(peers, msgspec.msgpack.encode(holders), bulk=False)
    got = asyncio.run(gatherer.get(Wanted(np.array(ranges), infos)))
    assert got == b"".join(b"".join(shards[n])[at : at + size] for n, at, size, _ in ranges)
    assert sorted(machines) == ["a", "b", "d"]
    assert sorted(asked) == sorted(set(left) & set("abdABD"))


def test_a_node_rebuilds_for_only_so_many_reads_at_once_and_areas_hold_up_no_point():
    """Each rebuild here asks one shard, since the stripe has one for data and one for parity."""
    info = msgspec.structs.replace(INFO, parity_shards=1)
    holders = Holders([1], [None, SourceNode("own", "", 0)], [])

    async def scene():
        asked, disk = [], asyncio.Event()

        async def read_own(call):
            asked.append(call.bulk)
            await disk.wait()
            return Reply(b"\1", [bytes(10)])

        peers = peers_of(read_own)
        groups = [
            gathering.StripeGroup(peers, holders, info, verify=False, bulk=bulk)
            for bulk in [True] * 30 + [False]
        ]
        rebuilds = asyncio.gather(*(own.rebuild(0, np.array([[1, 0, 10]])) for own in groups))
        for _ in range(10):
            await asyncio.sleep(0)
        assert asked == [True] * gathering.MOST_REBUILDS + [False]
        disk.set()
        assert all(got.sound.all() for got in await rebuilds)

    asyncio.run(scene())
