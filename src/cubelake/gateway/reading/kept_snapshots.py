"""Notes a long request's snapshot in the catalog, if any of its steps may expire meanwhile.

The site then keeps their bytes even if this gateway stops, and any gateway can go on from the
snapshot. Upkeep drops one that has outlived its request: see upkeep/readers.py.
"""

import asyncio
import contextlib

from cubelake.catalog.log.replica import Replica
from cubelake.catalog.records import DropSnapshot, KeepSnapshot
from cubelake.errors import Unavailable
from cubelake.gateway.reading.planning.plan import Plan
from cubelake.host.process import Background
from cubelake.runtime import runtime

LONG_REQUEST = 1.0  # seconds. Shorter ones write nothing to the catalog


class KeptSnapshots:
    def __init__(self, catalog: Replica) -> None:
        self._catalog, self._dropping = catalog, Background()
        self._names: dict[str, str] = {}  # by ticket

    async def keep_if_long(self, ticket: str, plan: Plan, entry: int, deadline: float) -> None:
        """`plan` was made after that entry, and the caller has it pinned."""
        await asyncio.sleep(LONG_REQUEST)
        view, end = self._catalog.view, runtime().wall_time() + deadline - runtime().monotonic()
        streams = filter(None, map(view.stream, {name for _, name in plan.sources}))
        may_expire = any(one.expired_at > entry or one.next_expiry < end for one in streams)
        if may_expire and view.format >= 5 and ticket not in self._names:
            self._names[ticket] = ticket
            with contextlib.suppress(Unavailable):  # It is still pinned at this gateway.
                await self._catalog.propose(KeepSnapshot(ticket, ticket, entry))

    async def take_over(self, name: str, ticket: str) -> None:
        if await self._catalog.propose(KeepSnapshot(name, ticket)):
            self._names[ticket] = name

    def end(self, ticket: str, *, may_resume: bool = False) -> None:
        if (name := self._names.pop(ticket, None)) and not may_resume:
            self._dropping.spawn(self._catalog.propose(DropSnapshot(name, ticket)))
