"""Notices what has changed at the site, and starts the work that it calls for.

Every action goes through the catalog's log or is safe to repeat, so nothing
breaks if two gateways do this at once, or if one wakes from a pause.
"""

import contextlib
import heapq
import time

from cubelake.catalog.records import Abandon, Close, Drain, Expire
from cubelake.catalog.state import State
from cubelake.catalog.tables import Writer
from cubelake.errors import Unavailable
from cubelake.gateway.site import Site
from cubelake.gateway.upkeep.reclaim import Reclaimer
from cubelake.gateway.upkeep.repair import Repairer
from cubelake.membership.nodes import NodeLink
from cubelake.process import Pacer

CHECKPOINT_ENTRIES = 10_000
CHECKPOINT_BYTES = 4 << 20
CHECKPOINT_REPLAY = 1.0  # seconds that the log would add to a gateway's start
SHORT_A_LOOK = 200
EXPIRING_A_RECORD = 50  # streams, unless more are due at the very same time
ORPHAN_WAIT = 3.0  # a new gateway's volume can be seen before its heartbeat is


class Janitor:
    def __init__(self, site: Site) -> None:
        self._site = site
        self.reclaimer = Reclaimer(site)
        self.repairer = Repairer(site, self.reclaimer)
        self._state: State | None = None
        self._standings: dict[str, tuple[object, ...]] = {}
        self._orphans: dict[Writer, float] = {}
        self._unseen_volume = 0  # the first that was opened since the last look
        self._witness_changes = 0
        self._checkpoint_bytes = 0
        self._next_checkpoint = 0.0

    async def look_around(self) -> None:
        site = self._site
        if not (site.catalog.ready and site.gateways.leads()):
            self._state = None
            site.state.shrunk.clear()
            self.repairer.short.clear()
            self.repairer.worklist.clear()
            self.reclaimer.worklist.clear()
            return
        state = await site.catalog.sync()
        if state is not self._state:
            self._take_over(state)
        await self._watch_nodes(state)
        await self._watch_volumes(state)
        if site.siblings_agree():
            await self._forget_removed(state)
        await self._close_orphans(state)
        await self._expire(state)

    async def checkpoint(self) -> None:
        """When the log has grown as large as the state, or a witness may have lost its records."""
        catalog = self._site.catalog
        routine = time.monotonic() > self._next_checkpoint and (
            self._site.nodes.blank()  # It missed the last checkpoint's notice.
            or catalog.state.index - catalog.checkpointed > CHECKPOINT_ENTRIES
            or catalog.replay_seconds > CHECKPOINT_REPLAY
            or catalog.logged_bytes > max(CHECKPOINT_BYTES, self._checkpoint_bytes)
        )
        if self._state and (routine or self._owes_checkpoint):
            began, changes = time.monotonic(), self._witness_changes
            self._checkpoint_bytes = await catalog.checkpoint()
            self._witness_changes -= changes
            self._next_checkpoint = time.monotonic() + 10 * (time.monotonic() - began)

    @property
    def repairs_waiting(self) -> int:
        return len(self.repairer.worklist) + self._owes_checkpoint

    @property
    def repairs_sweeping(self) -> int:
        return self.repairer.worklist.sweeping

    @property
    def _owes_checkpoint(self) -> bool:
        """Until it is taken, the nodes may be unable to rebuild the catalog."""
        return self._state is not None and self._witness_changes > 0

    async def take_stock(self) -> None:
        """A deletion can be lost, or undone by a late copy, with no change that is noticed."""
        for node in self._site.nodes.up() if self._state else []:
            with contextlib.suppress(Unavailable):
                await self.reclaimer.take_stock(node)

    def _take_over(self, state: State) -> None:
        """What the last janitor left undone is unknown, so every volume gets a look, in time."""
        self._state, self._standings = state, {}
        self._unseen_volume = state.tables.next_volume
        numbers = list(state.tables.volumes)
        self.repairer.worklist.sweep(numbers)  # the newest first
        self.reclaimer.worklist.sweep(numbers[::-1])
        for holders, some in state.by_holders.items():
            if holders != self._site.nodes.copies:
                self.repairer.worklist.add(some, urgent=True)

    def _standing(self, node: NodeLink) -> tuple[object, ...]:
        """Whenever this changes, the node's volumes need a look."""
        return (
            node.vitals.incarnation if node.up and node.vitals else None,
            node.silent_for() >= self._site.settings.repair_after,
            node.name in self._site.state.tables.draining,
        )

    async def _watch_nodes(self, state: State) -> None:
        nodes, repairs, pacer = self._site.nodes.all, self.repairer.worklist, Pacer()
        for name in {*nodes, *state.volumes_on}:
            node, before = nodes.get(name), self._standings.get(name)
            standing = self._standings[name] = self._standing(node) if node else ()
            if standing == before:
                continue
            self._witness_changes += 1
            leaving = not standing or any(standing[1:])
            # A node that has only just fallen silent calls for nothing yet.
            if leaving or (before is not None and node and node.up):
                repairs.add(state.volumes_on[name], urgent=leaving)
            if node and node.up:
                if before is not None:
                    self.reclaimer.worklist.add(state.volumes_on[name])
                self._site.background.spawn(self._take_stock(node))
            await pacer.rest()
        for node in self._site.nodes.up():
            damaged = node.vitals.damaged if node.vitals else []
            repairs.add([number for number in damaged if number not in repairs], urgent=True)

    async def _take_stock(self, node: NodeLink) -> None:
        self.repairer.worklist.add(await self.reclaimer.take_stock(node), urgent=True)

    async def _watch_volumes(self, state: State) -> None:
        site, short, pacer = self._site, self.repairer.short, Pacer()
        while state.shrunk:
            self.reclaimer.add(state.shrunk.pop())
            await pacer.rest()
        self.repairer.worklist.add(self.repairer.repaired_while_open - state.open_volumes)
        self.repairer.repaired_while_open &= state.open_volumes
        short |= dict.fromkeys(range(self._unseen_volume, state.tables.next_volume))
        self._unseen_volume = state.tables.next_volume
        spare = {n.name for n in site.nodes.up() if n.free} - state.tables.draining
        for _ in range(min(len(short), SHORT_A_LOOK)):
            number, _ = short.popitem(last=False)
            volume = state.tables.volumes.get(number)
            if volume and len(self.repairer.staying(volume)) < site.nodes.copies:
                short[number] = None
                if spare.difference(volume.nodes) and number not in self.repairer.worklist:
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
        self._orphans = {w: self._orphans.get(w, now) for w in state.opened_by if w not in writers}
        gone = [writer for writer, since in self._orphans.items() if now - since > ORPHAN_WAIT]
        if due := [number for writer in gone for number in state.opened_by[writer]]:
            await site.catalog.propose(Close(due))

    async def _expire(self, state: State) -> None:
        site, now = self._site, self._site.nodes.passed_by_most()
        if now is None:
            return
        expiries = (state.tables.streams[name].next_expiry for name in state.live_streams)
        if due := heapq.nsmallest(EXPIRING_A_RECORD, (when for when in expiries if when <= now)):
            await site.catalog.propose(Expire(now if len(due) < EXPIRING_A_RECORD else due[-1]))
        for step, staged in list(state.tables.staged.items()):
            if max(part.at for part in staged.parts.values()) + site.settings.abandon_after < now:
                await site.catalog.propose(Abandon(step, staged.begun))
