"""Bytes stay for as long as a running request may read them.

A gateway that answers tells how old its requests are. Two kinds of reader cannot: the request of a
kept snapshot, which may have died, and those of a silent gateway. They count for
`request_deadline`, and only for what the site had when they were last known to run. A later request
for steps that may expire keeps a snapshot of its own. See journal/bugs/1641.
"""

import asyncio
from collections.abc import Collection
from typing import NamedTuple

from cubelake.catalog.log.replica import Replica
from cubelake.catalog.records import DropSnapshot, EndSnapshots
from cubelake.catalog.view import View
from cubelake.config import Settings
from cubelake.membership.gateways import GatewayLink, Gateways
from cubelake.runtime import runtime

DATE_AFTER = 2.0  # seconds. Most snapshots have gone by then, and cost no further entry.


class Reach(NamedTuple):
    """All that a reader can need was there by this state of the catalog."""

    entry: int
    next_volume: int
    noticed: float  # by the monotonic clock

    def may_include(self, view: View, number: int) -> bool:
        """Whether that volume or stripe may have bytes that were saved by then."""
        volume = view.volumes.get(number)
        streams = [view.stream(name) for name, _, _ in volume.spans] if volume else []
        is_of_later_runs = streams and all(one and one.born > self.entry for one in streams)
        return number < self.next_volume and not is_of_later_runs


class RunningRequests:
    def __init__(self, catalog: Replica, gateways: Gateways, settings: Settings) -> None:
        self._catalog, self._gateways, self._settings = catalog, gateways, settings
        self._view: View | None = None
        self._kept: dict[str, Reach] = {}  # by the snapshot's name
        self._silent: dict[GatewayLink, Reach] = {}

    async def outlast(self, index: int, volumes: Collection[int], *, moved: bool = False) -> None:
        """Until `have_passed`."""
        while not self.have_passed(index, volumes, moved=moved):
            await asyncio.sleep(self._settings.heartbeat / 2)

    def have_passed(self, index: int, volumes: Collection[int], *, moved: bool = False) -> bool:
        """Whether every request is over that could read these volumes as they were before `index`.

        With `moved`, their fields are whole elsewhere, where a request that resumes finds them.
        """
        view = self._note_readers()
        told = [self._catalog.oldest_pin(), *(g.horizon for g in self._gateways.siblings if g.up)]
        if any(horizon is not None and horizon < index for horizon in told):
            return False
        untold = [reach for link, reach in self._silent.items() if link.horizon < index]
        untold += [reach for reach in self._kept.values() if reach.entry < index and not moved]
        return not any(reach.may_include(view, number) for reach in untold for number in volumes)

    async def drop_lapsed_snapshots(self, now: float | None) -> None:
        """Nobody else does, if a gateway of its request has stopped and none has resumed it.

        Their ends are noted in the catalog, so that no restart renews them. `now` is the site's
        time for expiry, if that is known.
        """
        view, deadline = self._note_readers(), self._settings.request_deadline
        ends = view.snapshot_ends
        ages = {name: runtime().monotonic() - reach.noticed for name, reach in self._kept.items()}
        for name, (ticket, _) in list(view.kept_snapshots.items()):
            if ages[name] > deadline or (now is not None and ends.get(name, now) < now):
                await self._catalog.propose(DropSnapshot(name, ticket))
        undated = [name for name in view.kept_snapshots if name in ages and name not in ends]
        if now is not None and any(ages[n] > DATE_AFTER for n in undated):
            await self._catalog.propose(
                EndSnapshots({n: now - ages[n] + deadline for n in undated})
            )

    def _note_readers(self) -> View:
        if (view := self._catalog.view) is not self._view:  # Its volumes may have other numbers.
            self._view, self._kept, self._silent = view, {}, {}
        present = Reach(view.index, view.next_volume, runtime().monotonic())
        self._kept = {
            name: self._kept.get(name) or present._replace(entry=entry)
            for name, (_, entry) in view.kept_snapshots.items()
        }
        deadline = self._settings.request_deadline
        self._silent = {
            link: known
            if (known := self._silent.get(link)) and known.noticed > link.heard
            else present
            for link in self._gateways.siblings
            if not (link.up or link.refused or link.silent_for() > deadline)
        }
        return view
