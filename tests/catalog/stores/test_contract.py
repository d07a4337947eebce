"""What every LogStore must do."""

import asyncio
import random

import pytest

from cubelake.catalog.stores import ENTRY_LIMIT, Checkpoint, Page, SqliteStore
from cubelake.catalog.stores.etcd.client import EtcdClient
from cubelake.catalog.stores.etcd.store import EtcdStore
from cubelake.catalog.stores.etcd.wire import PIECE_BYTES, REPLY_BYTES, EtcdReply
from cubelake.errors import TooLarge, Unavailable
from tests.catalog.stores.etcd_site import PATIENCE, asynchronous, whole_log


class Stores:
    """Independent handles on one empty store, as several gateways would have."""

    def __init__(self, make, empty=None):
        self._make, self._empty = make, empty

    async def __aenter__(self):
        if self._empty:
            await self._empty()
        self._open = [self._make() for _ in range(3)]
        return self._open

    async def __aexit__(self, *error):
        for store in self._open:
            await store.close()


@pytest.fixture(params=["sqlite", "etcd"])
def stores(request, tmp_path):
    if request.param == "sqlite":
        return Stores(lambda: SqliteStore(tmp_path / "catalog.db", time_limit=PATIENCE))
    site = request.getfixturevalue("module_site")

    def patient_client():
        client = site.client()
        return EtcdClient(client.urls, password=client.password, time_limit=PATIENCE)

    async def empty():
        await site.healthy()
        client = patient_client()
        # To one member, once: a hedged copy could land in the middle of the test.
        everything = {"key": b"\0", "range_end": b"\0"}
        await client.call_member(client.urls[0], "kv/deleterange", everything, EtcdReply)
        await client.close()

    return Stores(lambda: EtcdStore(patient_client()), empty)


async def refused(call):
    """A refusal that was sent twice is honestly reported as unknown."""
    try:
        return not await call
    except Unavailable:
        return True


async def fill(store, count, generation=7):
    assert await store.restore(0, Checkpoint(generation, 0, b"start"), 0)
    entries = [b"entry %d" % index for index in range(1, count + 1)]
    for index, entry in enumerate(entries, 1):
        assert await store.append(generation, index, entry)
    return entries


@asynchronous
async def test_an_empty_store_takes_only_a_restore(stores):
    async with stores as (store, *_):
        assert await refused(store.append(0, 1, b"x"))
        assert not await store.commit(0, 1)
        await store.save_checkpoint(Checkpoint(0, 1, b"x"))
        assert not await store.restore(3, Checkpoint(4, 1, b"x"), 0)
        assert await store.read(0) == Page()
        assert await store.load_checkpoint() == Checkpoint(0, 0, b"")


@asynchronous
async def test_append_needs_the_generation_and_the_next_index(stores):
    async with stores as (store, other, _):
        entries = await fill(store, 3)
        for generation, index in [(7, 3), (7, 5), (7, 0), (6, 4), (8, 4)]:
            assert await refused(other.append(generation, index, b"no"))
        assert await refused(store.append(7, 3, entries[2]))
        assert await other.read(0) == Page(7, 3, 0, 0, entries)
        assert await other.read(2) == Page(7, 3, 0, 0, entries[2:])
        assert await other.read(3) == await other.read(9) == Page(7, 3, 0, 0, [])


@asynchronous
async def test_committed_only_rises(stores):
    async with stores as (store, other, _):
        await fill(store, 3, generation=2**63 - 1)
        for index in (2, 2, 1, 0):
            assert await store.commit(2**63 - 1, index)
        assert not await store.commit(6, 3)
        assert (await other.read(3)).committed == 2


@asynchronous
async def test_rival_appends_have_one_winner_each(stores):
    async with stores as rivals:
        await fill(rivals[0], 0)
        winners = []
        for index in range(1, 31):
            won = await asyncio.gather(
                *(s.append(7, index, b"%d" % n) for n, s in enumerate(rivals))
            )
            assert sum(won) == 1
            winners.append(b"%d" % won.index(True))
        assert await whole_log(rivals[1]) == winners


@asynchronous
async def test_entries_of_every_size_come_back_in_bounded_pages(stores):
    sizes = [
        0,
        1,
        *range(PIECE_BYTES - 13, PIECE_BYTES - 10),
        REPLY_BYTES - 12,
        *[ENTRY_LIMIT] * 2,
        5,
    ]
    entries = [random.Random(n).randbytes(size) for n, size in enumerate(sizes)]
    async with stores as (store, other, _):
        await fill(store, 0)
        for index, entry in enumerate(entries, 1):
            assert await store.append(7, index, entry)
        with pytest.raises(TooLarge):
            await store.append(7, len(entries) + 1, bytes(ENTRY_LIMIT + 1))
        assert 0 < len((await other.read(0)).entries) < len(entries)
        assert await whole_log(other) == entries


@asynchronous
async def test_a_checkpoint_trims_what_the_one_before_covered(stores):
    async with stores as (store, other, _):
        entries = await fill(store, 6)
        await store.save_checkpoint(Checkpoint(7, 2, b"two"))
        assert await other.read(0) == Page(7, 6, 0, 2, entries)
        await store.save_checkpoint(Checkpoint(7, 5, b""))
        for unwanted in [(7, 5), (7, 4), (7, 7), (8, 6)]:
            await store.save_checkpoint(Checkpoint(*unwanted, b"no"))
        assert await other.read(1) == Page(7, 6, 0, 5, [])
        assert await other.read(2) == Page(7, 6, 0, 5, entries[2:])
        assert await other.load_checkpoint() == Checkpoint(7, 5, b"")


@asynchronous
async def test_loaders_see_whole_checkpoints_while_savers_race(stores):
    def state(index):
        return random.Random(index).randbytes(2_500_000 + index)

    async with stores as (one, two, loader):
        await fill(one, 6)
        await one.save_checkpoint(Checkpoint(7, 1, state(1)))

        async def save(store, indexes):
            for index in indexes:
                await store.save_checkpoint(Checkpoint(7, index, state(index)))

        saving = asyncio.gather(save(one, [2, 4, 6]), save(two, [3, 4, 5]))
        seen = []
        while not seen or seen[-1] < 6:
            loaded = await loader.load_checkpoint()
            assert loaded.state == state(loaded.index)
            seen.append(loaded.index)
        await saving
        assert seen == sorted(seen)
        assert await loader.load_checkpoint() == Checkpoint(7, 6, state(6))


@asynchronous
async def test_one_restore_wins_and_fences_the_old_generation(stores):
    async with stores as rivals:
        store = rivals[0]
        await fill(store, 3)
        offers = [Checkpoint(n + 1, 2, bytes([n]) * 1_200_000) for n in range(3)]
        won = await asyncio.gather(
            *(s.restore(7, o, 0) for s, o in zip(rivals, offers, strict=True))
        )
        assert sum(won) == 1
        winner = offers[won.index(True)]
        assert await refused(store.append(7, 4, b"late"))
        assert not await store.commit(7, 3)
        await store.save_checkpoint(Checkpoint(7, 3, b"late"))
        assert await store.load_checkpoint() == winner
        assert await store.read(0) == await store.read(2) == Page(winner.generation, 2, 2, 2, [])
        assert await store.append(winner.generation, 3, b"next")


@asynchronous
async def test_a_restore_undoes_no_commit_that_it_did_not_know_of(stores):
    async with stores as (store, rival, *_):
        await fill(store, 3)
        before = (await store.read(0)).committed
        assert await rival.append(7, 4, b"meanwhile") and await rival.commit(7, 4)
        assert not await store.restore(7, Checkpoint(8, 5, b"old"), before)
        assert (await store.read(3)).entries == [b"meanwhile"]
        assert await store.restore(7, Checkpoint(8, 6, b"new"), 4)


@asynchronous
async def test_a_stopped_generation_takes_only_a_restore(stores):
    async with stores as (store, rival, *_):
        await store.stop_appends(0)
        await fill(store, 3)
        await store.stop_appends(6)
        assert await rival.append(7, 4, b"another generation was meant")
        await store.stop_appends(7)
        assert await refused(rival.append(7, 5, b"late"))
        page = await rival.read(4)
        assert not page.is_coherent(4)
        assert await store.restore(7, Checkpoint(8, 6, b"new"), page.committed)
        assert await rival.append(8, 7, b"next")


@asynchronous
async def test_a_closed_store_is_unavailable(stores):
    async with stores as (store, *_):
        await store.read(0)
        await store.close()
        with pytest.raises(Unavailable):
            await store.read(0)
