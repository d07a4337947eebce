"""What a node does for its disk without being asked."""

import asyncio
import bisect
import logging
from collections.abc import Callable
from pathlib import Path

from cubelake.config import Settings
from cubelake.errors import Unavailable
from cubelake.host.process import Background
from cubelake.node.copies.repairing import CopyRepairer
from cubelake.node.journal import Journal
from cubelake.node.shards.repairing import ShardRepairer
from cubelake.node.shards.store import ShardStore
from cubelake.node.storage.disk import Disk
from cubelake.node.storage.files import UNREADABLE
from cubelake.node.storage.removal import Remover
from cubelake.runtime import runtime
from cubelake.scheduling.rate import Rate

log = logging.getLogger(__name__)

ASIDE_PAUSE = 10.0  # between looks at what has been kept aside for long enough
SCRUB_WITHIN = 21 * 86400.0  # A node with more than `scrub_rate` reads in this time goes faster.


class DiskUpkeep:
    def __init__(
        self,
        disk: Disk,
        remover: Remover,
        copy_repairer: CopyRepairer,
        shard_repairer: ShardRepairer,
        journal: Callable[[], Journal],
        settings: Settings,
    ) -> None:
        self._disk, self._shards, self._remover = disk, ShardStore(disk), remover
        self._copy_repairer, self._shard_repairer = copy_repairer, shard_repairer
        self._journal, self._settings = journal, settings
        self._drafts_seen: set[tuple[Path, int]] = set()
        self._scrub_from: int | None = None

    def start(self, background: Background) -> None:
        background.repeat(self.discard_drafts, self._settings.abandon_after)
        background.repeat(self.scrub, self._settings.scrub_pause, may_last=True)
        background.spawn(asyncio.to_thread(self._remover.clear_series_copy))
        background.spawn(self.open_shards())
        background.repeat(self.free_aside, min(ASIDE_PAUSE, self._settings.scrub_pause))

    async def open_shards(self) -> None:
        """So that no read waits for a head. The newest first, and in half of a thread's time."""
        for number in sorted(filter(self._disk.has_shard, self._disk.numbers()), reverse=True):
            if self._disk.has_room_for_heads:
                began = runtime().monotonic()
                await asyncio.to_thread(self._shards.get, number)
                await asyncio.sleep(runtime().monotonic() - began)

    async def free_aside(self) -> None:
        await asyncio.to_thread(self._remover.free)

    async def discard_drafts(self) -> None:
        """Those that a builder or a repair left behind, and that no Delete has reached."""
        discard = self._shards.discard_idle_drafts
        self._drafts_seen = await asyncio.to_thread(discard, self._drafts_seen)

    async def scrub(self) -> None:
        try:
            await asyncio.to_thread(self._journal().verify)
        except Unavailable:
            await self._scrub_volumes()
            raise
        await self._scrub_volumes()

    async def _scrub_volumes(self) -> None:
        """Each pass begins at the same number, so that no volume waits longer than one takes."""
        if not (numbers := sorted(self._disk.numbers())):
            return
        if self._scrub_from is None:  # It is random, or restarts would starve the last.
            self._scrub_from = runtime().random.choice(numbers)
        start = bisect.bisect_left(numbers, self._scrub_from)
        rate = Rate(max(self._settings.scrub_rate, self._disk.field_bytes / SCRUB_WITHIN))
        for number in numbers[start:] + numbers[:start]:
            scrubber = self._shard_repairer if self._disk.has_shard(number) else self._copy_repairer
            try:
                await scrubber.scrub(number, rate)
            except OSError as error:
                log.warning("volume %d cannot be scrubbed: %s", number, error)
                if error.errno in UNREADABLE and self._disk.holds(number):
                    self._disk.damage.setdefault(number, set())
