"""Keeps the other sites' summaries through restarts, on the disk of each gateway.

A gateway that has yet to reach a site takes the latest that it or a sibling has kept.
"""

import asyncio
import contextlib
import logging
import zlib
from pathlib import Path
from urllib.parse import quote

import msgspec

from cubelake.errors import Unavailable
from cubelake.gateway.federation.heard import Heard
from cubelake.gateway.federation.summaries import Summaries
from cubelake.host.files import write_private
from cubelake.membership.gateways import Gateways
from cubelake.runtime import runtime
from cubelake.transport import Call, Reply
from cubelake.transport.server import Handlers

log = logging.getLogger(__name__)
SAVED_A_SECOND = 200_000  # bytes for each site, so that a large summary is saved seldom


class Recall(Call[None]):
    """The reply's body is what the gateway has of a site, if it was heard after that time."""

    site: str
    after: float


class SummaryKeeper:
    def __init__(self, summaries: Summaries, gateways: Gateways, folder: Path) -> None:
        self._summaries, self._gateways, self._folder = summaries, gateways, folder
        self._saved: dict[str, tuple[int, int, int]] = {}  # how far each site's file goes
        self._next_save: dict[str, float] = {}
        self.handlers: Handlers = {Recall: self._recall}

    def load(self) -> None:
        for site in self._other_sites():
            with contextlib.suppress(OSError):
                self._take(site, self._path(site).read_bytes())

    async def keep(self) -> None:
        for site in self._other_sites():
            if not self._summaries.has_answered(site):
                await self._ask_siblings(site)
            if runtime().monotonic() >= self._next_save.get(site, 0.0):
                await self._save(site)

    def _other_sites(self) -> list[str]:
        return [site for site in self._gateways.config.sites if site != self._gateways.site]

    def _path(self, site: str) -> Path:
        return self._folder / f"summary-of-{quote(site, safe='')}"

    def _take(self, site: str, packed: bytes | memoryview) -> None:
        try:
            heard = msgspec.msgpack.decode(zlib.decompress(packed), type=Heard)
        except (zlib.error, msgspec.DecodeError) as error:
            log.warning("what was kept of %s cannot be read: %s", site, error)
        else:
            self._summaries.remember(site, heard)

    async def _ask_siblings(self, site: str) -> None:
        for link in self._gateways.siblings:
            call = Recall(site, self._summaries.heard(site).when or 0.0)
            with contextlib.suppress(Unavailable):
                if packed := (await link.bulk.call(call)).body:
                    self._take(site, packed)

    async def _save(self, site: str) -> None:
        heard = self._summaries.heard(site)
        state = heard.generation, heard.index, heard.own_entry
        if heard.when and not heard.unfinished and state != self._saved.get(site):
            encoded = msgspec.msgpack.encode(heard)
            self._next_save[site] = runtime().monotonic() + len(encoded) / SAVED_A_SECOND
            with contextlib.suppress(OSError):  # It is tried again, and siblings have their own.
                await asyncio.to_thread(write_private, self._path(site), await _packed(encoded))
                self._saved[site] = state

    async def _recall(self, call: Recall, body: memoryview) -> Reply[None]:
        heard = self._summaries.heard(call.site)
        if heard.unfinished or (heard.when or 0.0) <= call.after:
            return Reply(None)
        return Reply(None, [await _packed(msgspec.msgpack.encode(heard))])


async def _packed(encoded: bytes) -> bytes:
    return await asyncio.to_thread(zlib.compress, encoded, 1)
