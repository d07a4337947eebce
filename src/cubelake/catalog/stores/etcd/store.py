"""The log store on etcd.

The client may send a transaction to several members, so each one is safe to run
twice, and carries a random tag by which it recognises its own earlier effect.
"""

import asyncio
import itertools
import os

from cubelake.catalog.stores.base import STOPPED, Checkpoint, LogStore, Page, check_entry
from cubelake.catalog.stores.etcd import wire
from cubelake.catalog.stores.etcd.client import EtcdClient
from cubelake.catalog.stores.etcd.wire import (
    CHECKPOINT,
    CHECKPOINT_RECORD,
    CHUNK_BYTES,
    CHUNKS,
    CHUNKS_A_CALL,
    COMMITTED,
    ENTRIES,
    HEAD,
    ORIGIN,
    PIECES_A_CALL,
    POSITION,
    TAG_BYTES,
    UPLOADS,
    Json,
    Pair,
    RangeReply,
    TxnReply,
    changed_at,
    chunk_key,
    delete,
    entry_key,
    exists,
    get,
    logged_read,
    prefix_end,
    put_checked,
    txn,
    value_is,
    verified,
    with_checksum,
)
from cubelake.errors import CubelakeError, Unavailable

GET_STATE = [get(HEAD), get(COMMITTED), get(CHECKPOINT), get(ORIGIN)]


class EtcdStore(LogStore):
    is_remote = True

    def __init__(self, client: EtcdClient) -> None:
        self._client = client

    async def read(self, after: int) -> Page:
        pieces = get(entry_key(after + 1), entry_key(after + 1 + PIECES_A_CALL), PIECES_A_CALL)
        reply = await self._txn(logged_read(*GET_STATE, pieces))
        *state, found = reply.ranges
        page = (await self._recognised(state)).page
        if found and found[-1].key == entry_key(after + 1, PIECES_A_CALL - 1):
            rest = entry_key(after + 1, PIECES_A_CALL), entry_key(after + 2)
            found += await self._range(*rest, reply.header.revision)
        page.entries.extend(wire.join_entries(after + 1, found))
        return page

    async def append(self, generation: int, index: int, entry: bytes) -> bool:
        check_entry(entry)
        if index < 1:
            return False
        tag = os.urandom(TAG_BYTES)
        reply = await self._txn(
            txn(
                [
                    value_is(
                        HEAD, "EQUAL", with_checksum(HEAD, POSITION.pack(generation, index - 1))
                    )
                ],
                [
                    put_checked(HEAD, POSITION.pack(generation, index)),
                    *wire.put_entry(index, tag, entry),
                ],
                [get(entry_key(index))],
            ),
            bulky=len(entry) > CHUNK_BYTES,
        )
        if reply.succeeded:
            return True
        if found := reply.ranges[0]:
            return found[0].value.startswith(tag)
        if reply.repeated:
            raise Unavailable(f"entry {index} is not in the log, but may have been, or may yet be")
        return False

    async def commit(self, generation: int, index: int) -> bool:
        position = POSITION.pack(generation, index)
        reply = await self._txn(
            txn(
                _behind(COMMITTED, generation, index), [put_checked(COMMITTED, position)], GET_STATE
            )
        )
        return reply.succeeded or 0 != generation == _State(reply.ranges).page.generation

    async def load_checkpoint(self) -> Checkpoint:
        reply = await self._txn(logged_read(*GET_STATE))
        state = await self._recognised(reply.ranges)
        count = -(-state.size // CHUNK_BYTES)
        chunks: list[bytes] = []
        for first in range(0, count, CHUNKS_A_CALL):
            span = chunk_key(state.upload, first), chunk_key(state.upload, first + CHUNKS_A_CALL)
            chunks += map(verified, await self._range(*span, reply.header.revision))
        if sum(map(len, chunks)) != state.size:
            raise Unavailable("an etcd member lacks part of the checkpoint")
        content = await asyncio.to_thread(b"".join, chunks)
        return Checkpoint(state.page.generation, state.page.checkpoint, content)

    async def save_checkpoint(self, checkpoint: Checkpoint) -> None:
        generation, index = checkpoint.generation, checkpoint.index
        state = await self._state()
        while state.page.accepts(checkpoint):
            wanted = [state.unrestored, *_behind(CHECKPOINT, generation, index)]
            upload, whole = await self._upload(checkpoint, wanted)
            # Rivals with this index or a lower one have lost. Later ones may go on.
            beaten = prefix_end(POSITION.pack(generation, index))
            while whole and state.page.accepts(checkpoint):
                trim = delete(ENTRIES, entry_key(state.page.checkpoint + 1))
                switch = _switch(checkpoint, upload, beaten)
                reply = await self._txn(
                    txn([whole, state.same_checkpoint], [*switch, trim], GET_STATE)
                )
                if reply.succeeded:
                    return
                tried, state = state, _State(reply.ranges)
                if state.upload == tried.upload:
                    break  # so it is our upload that was swept away
            state = await self._state()

    async def restore(self, replaces: int, checkpoint: Checkpoint, committed: int) -> bool:
        position = POSITION.pack(checkpoint.generation, checkpoint.index)
        state = await self._state()
        while (state.page.generation, state.page.committed) == (replaces, committed):
            upload, whole = await self._upload(checkpoint, [state.unrestored, state.same_commit])
            if whole:
                changes = [
                    *_switch(checkpoint, upload, None),
                    delete(ENTRIES, prefix_end(ENTRIES)),
                    put_checked(HEAD, position),
                    put_checked(COMMITTED, position),
                    put_checked(ORIGIN, upload),
                ]
                guards = [whole, state.unrestored, state.same_commit]
                if (await self._txn(txn(guards, changes))).succeeded:
                    return True
            state = await self._state()
            if state.origin == upload:
                return True
            await self._discard(upload)
        return False

    async def stop_appends(self, generation: int) -> None:
        stopped = put_checked(HEAD, POSITION.pack(generation, STOPPED))
        await self._txn(txn(_behind(HEAD, generation, STOPPED), [stopped]))

    async def close(self) -> None:
        await self._client.close()

    async def _txn(self, body: Json, *, bulky: bool = False) -> TxnReply:
        def check(reply: TxnReply) -> None:
            for pairs in reply.ranges:
                for pair in pairs:
                    verified(pair)

        return await self._client.call("kv/txn", body, TxnReply, check=check, bulky=bulky)

    async def _state(self) -> "_State":
        return await self._recognised((await self._txn(logged_read(*GET_STATE))).ranges)

    async def _recognised(self, ranges: list[list[Pair]]) -> "_State":
        """Another version's catalog must not pass for an empty one, which would be rebuilt."""
        if not any(ranges):
            before = get(wire.ALL_VERSIONS, wire.ROOT, 1)
            after = get(prefix_end(wire.ROOT), prefix_end(wire.ALL_VERSIONS), 1)
            reply = await self._client.call("kv/txn", logged_read(before, after), TxnReply)
            for pair in itertools.chain(*reply.ranges):
                if (found := wire.other_version(pair.key)) is not None:
                    raise CubelakeError(
                        f"the catalog in etcd has version {found};"
                        f" this release reads {wire.FORMAT_VERSION}"
                    )
        return _State(ranges)

    async def _upload(
        self, checkpoint: Checkpoint, wanted: list[Json]
    ) -> tuple[bytes, Json | None]:
        """Write the chunks while `wanted` holds. Gives a guard that all are there, if they were.

        An upload is only ever deleted whole, and each chunk requires the one
        before it, so the last chunk vouches for them all.
        """
        upload = POSITION.pack(checkpoint.generation, checkpoint.index) + os.urandom(TAG_BYTES)
        so_far: list[Json] = []
        for number, at in enumerate(range(0, len(checkpoint.state) or 1, CHUNK_BYTES)):
            key = chunk_key(upload, number)
            chunk = checkpoint.state[at : at + CHUNK_BYTES]
            changes = [put_checked(key, chunk), put_checked(UPLOADS + upload, b"")]
            reply = await self._txn(
                txn([*wanted, *so_far], changes), bulky=len(chunk) == CHUNK_BYTES
            )
            if not reply.succeeded:
                return upload, None
            so_far = [exists(key)]
        return upload, so_far[0]

    async def _discard(self, upload: bytes) -> None:
        """Deletes an upload whose guards have failed, so that it can never be the checkpoint."""
        chunks = delete(CHUNKS + upload, prefix_end(CHUNKS + upload))
        await self._txn(txn([], [chunks, delete(UPLOADS + upload)]))

    async def _range(self, start: bytes, end: bytes, revision: int) -> list[Pair]:
        """As of a past revision, which later changes leave readable until it is compacted."""
        body = {"key": start, "range_end": end, "revision": revision}
        reply = await self._client.call(
            "kv/range", body, RangeReply, check=lambda r: [*map(verified, r.kvs)], bulky=True
        )
        return reply.kvs


class _State:
    """What GET_STATE found."""

    def __init__(self, ranges: list[list[Pair]]) -> None:
        self.page, self.upload, self.origin, self.size = Page(), b"", b"", 0
        self.unrestored, self.same_checkpoint = changed_at(ORIGIN, 0), changed_at(CHECKPOINT, 0)
        self.same_commit = changed_at(COMMITTED, 0)
        if not any(ranges):
            return
        if not all(ranges):
            raise Unavailable("an etcd member lacks part of the catalog's state")
        (head,), (committed,), (checkpoint,), (origin,) = ranges
        self.upload, self.size = CHECKPOINT_RECORD.unpack_from(checkpoint.value)
        self.origin = verified(origin)
        generation, last = POSITION.unpack_from(head.value)
        self.page = Page(
            generation,
            last,
            POSITION.unpack_from(committed.value)[1],
            POSITION.unpack_from(self.upload)[1],
        )
        self.unrestored = changed_at(ORIGIN, origin.mod_revision)
        self.same_checkpoint = changed_at(CHECKPOINT, checkpoint.mod_revision)
        self.same_commit = changed_at(COMMITTED, committed.mod_revision)


def _behind(key: bytes, generation: int, index: int) -> list[Json]:
    """Guards that the key's value starts with this generation and a lower index."""
    return [
        value_is(key, "GREATER", POSITION.pack(generation, 0)),
        value_is(key, "LESS", POSITION.pack(generation, index)),
    ]


def _switch(checkpoint: Checkpoint, upload: bytes, beaten: bytes | None) -> list[Json]:
    """Make the upload the checkpoint, and delete the others below `beaten`, or all of them."""

    def end(folder: bytes) -> bytes:
        return folder + beaten if beaten else prefix_end(folder)

    return [
        put_checked(CHECKPOINT, CHECKPOINT_RECORD.pack(upload, len(checkpoint.state))),
        delete(CHUNKS, CHUNKS + upload),
        delete(prefix_end(CHUNKS + upload), end(CHUNKS)),
        delete(UPLOADS, end(UPLOADS)),
    ]
