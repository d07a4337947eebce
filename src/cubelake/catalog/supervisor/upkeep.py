"""Keeps a running member's database small, and finds damage in it.

etcd compacts its own history, but gives no space back, and keeps its database without checksums.
"""

import contextlib
from collections.abc import AsyncIterator

import msgspec
import xxhash

from cubelake.catalog.stores.etcd import wire
from cubelake.catalog.stores.etcd.client import EtcdClient
from cubelake.catalog.stores.etcd.wire import (
    CHUNKS,
    UPLOADS,
    EtcdReply,
    Json,
    Pair,
    RangeReply,
    TxnReply,
    changed_at,
    delete,
    get,
    logged_read,
    prefix_end,
    txn,
)
from cubelake.catalog.supervisor.etcd_process import QUOTA_BYTES
from cubelake.errors import Unavailable

SPARE_BYTES = 256 << 20  # free pages are reused, so room for two checkpoints is left alone
EVERYTHING = b"\0"  # as a range's end, and the lowest key


class _Sizes(EtcdReply):
    file: int = msgspec.field(name="dbSize", default=0)
    used: int = msgspec.field(name="dbSizeInUse", default=0)
    errors: list[str] = []


class Upkeep:
    """Keeps a member small. etcd compacts its own history; this gives the space back."""

    def __init__(self, client: EtcdClient, url: str, spare_bytes: int = SPARE_BYTES) -> None:
        self._client, self._url, self._spare_bytes = client, url, spare_bytes
        self._uploads: set[tuple[bytes, int]] = set()

    async def sweep_uploads(self) -> None:
        """Delete the chunks of any checkpoint whose upload has not moved since the last sweep."""
        listing = logged_read(get(UPLOADS, prefix_end(UPLOADS)))
        (found,) = (await self._client.call_member(self._url, "kv/txn", listing, TxnReply)).ranges
        before, self._uploads = self._uploads, {(pair.key, pair.mod_revision) for pair in found}
        for key, revision in before & self._uploads:
            chunks = CHUNKS + key.removeprefix(UPLOADS)
            sweep = txn(
                [changed_at(key, revision)], [delete(key), delete(chunks, prefix_end(chunks))]
            )
            await self._client.call_member(self._url, "kv/txn", sweep, EtcdReply)

    async def reclaim_space(self) -> None:
        ask = self._client.call_member
        sizes = await ask(self._url, "maintenance/status", {}, _Sizes)
        if sizes.file - sizes.used > max(sizes.used, self._spare_bytes) or (
            sizes.file > QUOTA_BYTES * 0.9 and sizes.file - sizes.used > self._spare_bytes
        ):
            await ask(self._url, "maintenance/defragment", {}, EtcdReply, timeout=120)
        elif sizes.errors and sizes.file < QUOTA_BYTES * 0.9:
            # The alarm outlives its cause, and even the member that raised it.
            for alarm in (await ask(self._url, "maintenance/alarm", {}, _Alarms)).alarms:
                await ask(
                    self._url, "maintenance/alarm", {"action": "DEACTIVATE", **alarm}, EtcdReply
                )


class _Alarms(EtcdReply):
    alarms: list[dict[str, str]] = []


async def holds_damaged_values(client: EtcdClient, url: str) -> bool:
    spans = [
        (EVERYTHING, wire.ENTRIES, wire.CHUNKS_A_CALL),
        (wire.ENTRIES, EVERYTHING, wire.PIECES_A_CALL),
    ]
    for start, end, limit in spans:
        async for pair in _scan(client, url, start, {"range_end": end, "limit": limit}):
            if not wire.is_intact(pair) and wire.other_version(pair.key) is None:
                return True
    return False


async def is_odd_one_out(client: EtcdClient, url: str, other_urls: list[str]) -> bool:
    """Whether its keys and their revisions differ from those of every member that answers."""
    revision = (await client.call_member(url, "kv/txn", logged_read(), EtcdReply)).header.revision
    own = await _digest(client, url, revision)
    differs = False
    for other in other_urls:
        with contextlib.suppress(Unavailable):
            await client.call_member(other, "kv/txn", logged_read(), EtcdReply)  # let it catch up
            if await _digest(client, other, revision) == own:
                return False
            differs = True
    return differs


async def _digest(client: EtcdClient, url: str, revision: int) -> int:
    digest = xxhash.xxh3_64()
    options = {"range_end": EVERYTHING, "limit": 4096, "revision": revision, "keys_only": True}
    async for pair in _scan(client, url, EVERYTHING, options):
        digest.update(b"%b %d " % (pair.key, pair.mod_revision))
    return digest.intdigest()


async def _scan(client: EtcdClient, url: str, start: bytes, options: Json) -> AsyncIterator[Pair]:
    while True:
        body = {"key": start, "serializable": True, **options}
        reply = await client.call_member(url, "kv/range", body, RangeReply, timeout=30)
        for pair in reply.kvs:
            yield pair
        if not (reply.more and reply.kvs):
            return
        start = max(start, reply.kvs[-1].key) + b"\0"
