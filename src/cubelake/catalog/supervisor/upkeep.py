"""Keeps a member small. etcd compacts its own history; this gives the space back."""

import msgspec

from cubelake.catalog.stores.etcd.client import EtcdClient
from cubelake.catalog.stores.etcd.layout import CHUNKS, UPLOADS
from cubelake.catalog.stores.etcd.wire import (
    EtcdReply,
    TxnReply,
    changed_at,
    delete,
    get,
    logged_read,
    prefix_end,
    txn,
)
from cubelake.catalog.supervisor.etcd_process import QUOTA_BYTES

SPARE_BYTES = 256 << 20  # free pages are reused, so room for two checkpoints is left alone


class _Sizes(EtcdReply):
    file: int = msgspec.field(name="dbSize", default=0)
    used: int = msgspec.field(name="dbSizeInUse", default=0)
    errors: list[str] = []


class Upkeep:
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
