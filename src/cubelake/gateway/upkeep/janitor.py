"""Notices what has changed at the site, and starts the work that it calls for.

Every action goes through the catalog's log or is safe to repeat, so nothing
breaks if two gateways do this at once, or if one wakes from a pause.
"""

import contextlib
import time

from cubelake.catalog.records import Abandon, Close, Drain, Expire
from cubelake.catalog.state import State
from cubelake.catalog.tables import Writer
from cubelake.errors import Unavailable
from cubelake.gateway.site import Site
from cubelake.gateway.upkeep.reclaim import Reclaimer
from cubelake.gateway.upkeep.repair import Repairer
from cubelake.membership.nodes import NodeLink
from cubelake.model.status import Losses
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
        self._unasked: set[str] = set()  # nodes that have not said what they need
        self._asking: set[str] = set()
        self._orphans: dict[Writer, float] = {}
        self._unseen_volume = 0  # the first that was opened since the last look
        self._witness_changes = 0
        self._checkpoint_bytes = 0
        self._next_checkpoint = 0.0

    async def look_around(self) -> None:
        site = self._site
        if not self._on_duty:
            self._state = None
            site.state.shrunk.clear()
            site.state.closed.clear()
            self.repairer.short.clear()
            self.repairer.losses.clear()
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
        return len(self.repairer.worklist) + len(self._asking) + self._owes_checkpoint

    @property
    def losses(self) -> Losses:
        return self.repairer.losses.summary(self._site.state)

    @property
    def repairs_sweeping(self) -> int:
        return self.repairer.worklist.sweeping

    @property
    def unwatched(self) -> list[str]:
        """Nodes whose repairs cannot be in the queue: out of reach, or changed since the look."""
        if not self._on_duty:
            return []
        seen = self._standings if self._state is self._site.state else {}
        return [
            name
            for name, node in self._site.nodes.all.items()
            if not node.up or name in self._unasked or seen.get(name) != self._standing(node)
        ]

    @property
    def _on_duty(self) -> bool:
        return self._site.catalog.ready and self._site.gateways.leads()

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
        """The catalog shows some of what the last janitor left undone, and nodes know the rest."""
        self._state, self._standings = state, {}
        self._unseen_volume = state.tables.next_volume
        self._site.background.spawn(self._find_expired(state))
        for holders, some in state.by_holders.items():
            if holders != self._site.nodes.copies:
                self.repairer.worklist.add(some, urgent=True)

    async def _find_expired(self, state: State) -> None:
        pacer = Pacer()
        for stream in list(state.tables.streams.values()):
            state.shrunk |= stream.volumes_with_expired_steps()
            await pacer.rest()

    def _standing(self, node: NodeLink) -> tuple[object, ...]:
        """Whenever this changes, the node's volumes need a look.

        Jobs pass over a node that is down, so an outage counts even if it fell between two looks.
        """
        return (
            (node.vitals.incarnation, node.outages) if node.up and node.vitals else None,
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
                self._unasked.add(name)
            await pacer.rest()
        for node in self._site.nodes.up():
            if node.name in self._unasked and node.name not in self._asking:
                self._unasked.remove(node.name)
                self._asking.add(node.name)
                self._site.background.spawn(self._ask_what_is_due(node))
            damaged = node.vitals.damaged if node.vitals else []
            repairs.add([number for number in damaged if number not in repairs], urgent=True)

    async def _ask_what_is_due(self, node: NodeLink) -> None:
        try:
            absent = await self.reclaimer.take_stock(node)
            unsettled = sorted(await self.reclaimer.unsettled(node), reverse=True)
        except Unavailable:
            self._unasked.add(node.name)
        else:
            self.repairer.worklist.add(absent, urgent=True)
            self.repairer.worklist.add(unsettled)  # the newest first, which an old disk would lack
            volumes = self._site.state.tables.volumes
            never_written = [n for n in absent if n in volumes and not volumes[n].fields]
            self.reclaimer.worklist.add([*never_written, *unsettled])
        finally:
            self._asking.remove(node.name)

    async def _watch_volumes(self, state: State) -> None:
        site, short, pacer = self._site, self.repairer.short, Pacer()
        while state.shrunk:
            self.reclaimer.add(state.shrunk.pop())
            await pacer.rest()
        self._check_closed(state)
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

    def _check_closed(self, state: State) -> None:
        """Once for each volume, so that its nodes can tell a later janitor that it is whole."""
        volumes = state.tables.volumes
        # Repair would replace a node that has only just failed the write that closed the volume.
        shunned = {node.name for node in self._site.nodes.up() if not node.writable}
        due = {n for n in state.closed if n not in volumes or shunned.isdisjoint(volumes[n].nodes)}
        state.closed -= due
        self.repairer.worklist.sweep(due)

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
        if due := [when for when, _ in state.live_streams.up_to(now)[:EXPIRING_A_RECORD]]:
            await site.catalog.propose(Expire(now if len(due) < EXPIRING_A_RECORD else due[-1]))
        for step, staged in list(state.tables.staged.items()):
            if max(part.at for part in staged.parts.values()) + site.settings.abandon_after < now:
                await site.catalog.propose(Abandon(step, staged.begun))
