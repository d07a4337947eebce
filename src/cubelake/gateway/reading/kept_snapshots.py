"""Notes a snapshot in the catalog before its answer begins, if its steps may expire meanwhile.

The site then keeps their bytes even if this gateway stops, and any gateway can go on from the
snapshot. The note lingers, so that the client's next try or next request can take it over.
Upkeep drops one that has outlived its call: see upkeep/readers.py.
"""

import asyncio
import contextlib
from operator import itemgetter

from cubelake.catalog.log.replica import Replica
from cubelake.catalog.records import DropSnapshot, KeepSnapshot
from cubelake.catalog.view import View
from cubelake.errors import Unavailable
from cubelake.gateway.reading.calls import Keeping
from cubelake.gateway.reading.planning.plan import Plan
from cubelake.host.process import Background
from cubelake.model.moments import Moments
from cubelake.runtime import runtime

NOTE_WAIT = 1.0  # seconds. The request then goes on, pinned at this gateway alone
NEXT_TRY, NEXT_REQUEST = 5.0, 60.0  # seconds for which a note waits for either


class KeptSnapshots:
    def __init__(self, catalog: Replica) -> None:
        self._catalog, self._noting = catalog, Background()
        self._names: dict[str, str] = {}  # by ticket

    def may_expire(self, plan: Plan, entry: int, deadline: float) -> bool:
        """`plan` was made after that entry."""
        view, end = self._catalog.view, runtime().wall_time() + deadline - runtime().monotonic()
        return _may_expire(view, plan, entry, end)

    def name_of(self, ticket: str) -> str:
        """Empty unless it is noted."""
        return self._names.get(ticket, "")

    async def keep(self, ticket: str, entry: int) -> None:
        """The caller has that entry pinned."""
        if ticket not in self._names:
            self._names[ticket] = ticket
            noting = self._noting.spawn(self._catalog.propose(KeepSnapshot(ticket, ticket, entry)))
            await asyncio.wait([noting], timeout=NOTE_WAIT)

    async def take_over(self, name: str, ticket: str) -> None:
        if await self._catalog.propose(KeepSnapshot(name, ticket)):
            self._names[ticket] = name

    def end(self, ticket: str, keeping: Keeping | None, *, may_resume: bool = False) -> None:
        if (name := self._names.pop(ticket, None)) and not may_resume:
            wait = NEXT_REQUEST if keeping and keeping.is_chained else NEXT_TRY
            self._noting.spawn(self._drop(name, ticket, wait if keeping and keeping.call else 0))

    async def _drop(self, name: str, ticket: str, wait: float) -> None:
        """It is tried until the catalog takes it, or the note would hold bytes for nobody."""
        await asyncio.sleep(wait)
        while not wait or self._catalog.view.kept_snapshots.get(name, (ticket,))[0] == ticket:
            with contextlib.suppress(Unavailable):
                await self._catalog.propose(DropSnapshot(name, ticket))
                return
            await asyncio.sleep(NEXT_TRY)


def noted_for(view: View, keeping: Keeping | None) -> str:
    """The name of the first snapshot that is kept for the call, if any."""
    names = view.kept_snapshots if keeping and keeping.call else ()
    return next((name for name in names if keeping and name.startswith(keeping.call)), "")


def _may_expire(view: View, plan: Plan, entry: int, end: float) -> bool:
    """Whether any of the plan's own steps has expired since that entry, or is due by `end`."""
    sources = dict.fromkeys(map(itemgetter(1), plan.sources))
    names = dict(zip(sources, map(plan.streams_in, sources), strict=True))
    streams = filter(None, map(view.stream, set().union(*names.values())))
    near = {one.name: one for one in streams if one.expired_at > entry or one.next_expiry < end}
    if not near or view.maintenance.stage != "over":  # A site in maintenance expires nothing.
        return False
    series = zip(plan.sources, plan.site_result.series, strict=True)
    timelines = {(source, one.timeline) for (_, source), one in series}
    for name, timeline in ((n, line) for own, line in timelines for n in near.keys() & names[own]):
        stream = near[name]
        steps = stream.steps_at(Moments.unpack(plan.site_result.timelines[timeline]))
        if not stream.are_live(steps).all():
            return True
        if (stream.expiry_array()[steps - stream.first_kept] < end).any():
            return True
    return False
