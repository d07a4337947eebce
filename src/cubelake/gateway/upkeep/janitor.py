"""Notices what has changed at the site, and starts the work that it calls for.

Every action goes through the catalog's log or is safe to repeat, so nothing
breaks if two gateways do this at once, or if one wakes from a pause.
"""

import contextlib
import time

from cubelake.catalog.records import Abandon, Close, Drain, Expire
from cubelake.catalog.state import State
from cubelake.errors import Unavailable
from cubelake.gateway.site import Site
from cubelake.gateway.upkeep.reclaim import Reclaimer
from cubelake.gateway.upkeep.repair import Repairer
from cubelake.membership.nodes import NodeLink

CHECKPOINT_ENTRIES = 10_000
CHECKPOINT_BYTES = 4 << 20
ORPHAN_WAIT = 3.0  # a new gateway's volume can be seen before its heartbeat is


class Janitor:
    def __init__(self, site: Site) -> None:
        self._site = site
        self.reclaimer = Reclaimer(site)
        self.repairer = Repairer(site, self.reclaimer)
        self._state: State | None = None
        self._standings: dict[str, tuple[object, ...]] = {}
        self._orphans: dict[int, float] = {}
        self._short: set[int] = set()  # volumes with too few holders, for want of nodes
        self._witnesses_changed = False
        self._checkpoint_bytes = 0
        self._next_checkpoint = 0.0

    async def look_around(self) -> None:
        site = self._site
        if not (site.catalog.ready and site.gateways.leads()):
            self._state = None
            site.state.shrunk.clear()
            self.repairer.worklist.clear()
            self.reclaimer.worklist.clear()
            return
        state = await site.catalog.sync()
        if state is not self._state:  # Whatever the last janitor left undone is unknown.
            self._state, self._standings = state, {}
            self._short = set(state.tables.volumes)
        self._watch_nodes(state)
        self._watch_volumes(state)
        if site.siblings_agree():
            await self._forget_removed(state)
        await self._close_orphans(state)
        await self._expire(state)

    async def checkpoint(self) -> None:
        """When the log has grown as large as the state, or a witness may have lost its records."""
        catalog = self._site.catalog
        due = (
            self._witnesses_changed
            or catalog.state.index - catalog.checkpointed > CHECKPOINT_ENTRIES
            or catalog.logged_bytes > max(CHECKPOINT_BYTES, self._checkpoint_bytes)
        )
        if self._state and due and time.monotonic() > self._next_checkpoint:
            began, self._witnesses_changed = time.monotonic(), False
            try:
                self._checkpoint_bytes = await catalog.checkpoint()
            except BaseException:
                self._witnesses_changed = True
                raise
            finally:
                self._next_checkpoint = time.monotonic() + 10 * (time.monotonic() - began)

    async def take_stock(self) -> None:
        """A deletion can be lost, or undone by a late copy, with no change that is noticed."""
        for node in self._site.nodes.up() if self._state else []:
            with contextlib.suppress(Unavailable):
                await self.reclaimer.take_stock(node)

    def _standing(self, node: NodeLink) -> tuple[object, ...]:
        """Whenever this changes, the node's volumes need a look."""
        return (
            node.vitals.incarnation if node.up and node.vitals else None,
            node.silent_for() >= self._site.settings.repair_after,
            node.name in self._site.state.tables.draining,
        )

    def _watch_nodes(self, state: State) -> None:
        nodes, repairs = self._site.nodes.all, self.repairer.worklist
        standings = {name: self._standing(node) for name, node in nodes.items()}
        for name in {*standings, *self._standings}:
            if standings.get(name) == self._standings.get(name):
                continue
            self._witnesses_changed = True
            self._short |= state.volumes_on[name]
            repairs.add(state.volumes_on[name], urgent=bool(self._standings))
            if name in nodes and nodes[name].up:
                self.reclaimer.worklist.add(state.volumes_on[name])
                self._site.background.spawn(self.reclaimer.take_stock(nodes[name]))
        self._standings = standings
        for node in self._site.nodes.up():
            damaged = node.vitals.damaged if node.vitals else []
            repairs.add([number for number in damaged if number not in repairs], urgent=True)

    def _watch_volumes(self, state: State) -> None:
        site = self._site
        self._short |= state.shrunk | state.open_volumes
        self.reclaimer.worklist.add(state.shrunk)
        state.shrunk.clear()
        self.repairer.worklist.add(self.repairer.repaired_while_open - state.open_volumes)
        self.repairer.repaired_while_open &= state.open_volumes
        spare = {n.name for n in site.nodes.up() if n.free} - state.tables.draining
        for number in list(self._short):
            volume = state.tables.volumes.get(number)
            if volume is None or len(self.repairer.staying(volume)) >= site.nodes.copies:
                self._short.remove(number)
            elif spare.difference(volume.nodes) and number not in self.repairer.worklist:
                self.repairer.worklist.add([number], urgent=True)

    async def _forget_removed(self, state: State) -> None:
        """A drained node that has left the config frees its name for a new one."""
        for name in state.tables.draining - self._site.nodes.all.keys():
            if not state.volumes_on[name]:
                await self._site.catalog.propose(Drain(name, False))

    async def _close_orphans(self, state: State) -> None:
        """Volumes whose writer is gone. Closing them frees its half steps."""
        site, now = self._site, time.monotonic()
        writers = {(site.gateway, site.incarnation)} | {
            (link.name, link.presence.incarnation)
            for link in site.gateways.siblings
            if link.presence and link.silent_for() < site.settings.repair_after
        }
        self._orphans = {
            number: self._orphans.get(number, now)
            for number in state.open_volumes
            if state.tables.volumes[number].writer not in writers
        }
        if due := [number for number, since in self._orphans.items() if now - since > ORPHAN_WAIT]:
            await site.catalog.propose(Close(due))

    async def _expire(self, state: State) -> None:
        site, now = self._site, self._site.nodes.passed_by_most()
        if now is None:
            return
        if any(state.tables.streams[name].next_expiry <= now for name in state.live_streams):
            await site.catalog.propose(Expire(now))
        for step, staged in list(state.tables.staged.items()):
            if max(part.at for part in staged.parts.values()) + site.settings.abandon_after < now:
                await site.catalog.propose(Abandon(step, staged.begun))
