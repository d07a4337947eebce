"""Finds damage in a running member's database, which etcd keeps without checksums."""

import contextlib
from collections.abc import AsyncIterator

import xxhash

from cubelake.catalog.stores.etcd import layout
from cubelake.catalog.stores.etcd.client import EtcdClient
from cubelake.catalog.stores.etcd.wire import EtcdReply, Json, Pair, RangeReply, logged_read
from cubelake.errors import Unavailable

EVERYTHING = b"\0"  # as a range's end, and the lowest key


async def holds_damaged_values(client: EtcdClient, url: str) -> bool:
    spans = [
        (EVERYTHING, layout.ENTRIES, layout.CHUNKS_A_CALL),
        (layout.ENTRIES, EVERYTHING, layout.PIECES_A_CALL),
    ]
    for start, end, limit in spans:
        async for pair in _scan(client, url, start, {"range_end": end, "limit": limit}):
            if not layout.is_intact(pair) and layout.other_version(pair.key) is None:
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
