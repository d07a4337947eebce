"""Keeps a site's health up to date, at a cost that follows the number of disks that change."""

from collections.abc import Collection, Container, Mapping

from cubelake.membership.node_link import NodeLink
from cubelake.membership.register import Register
from cubelake.placement import DiskHealth, SiteHealth
from cubelake.placement.health import WAITED_FOR


class HealthTable:
    def __init__(self, nodes: Mapping[str, NodeLink], register: Register, repair_after: float):
        self._nodes, self._register, self._repair_after = nodes, register, repair_after
        self._by_disk: Mapping[str, NodeLink] | None = None
        self._draining: Collection[str] = ()
        self._disk_of: dict[NodeLink, str] = {}
        self._unnamed: list[NodeLink] = []
        self._former: dict[str, frozenset[str]] = {}  # the disks that each folder has had
        self._stale: dict[NodeLink, None] = {}  # These have changed, or change as time passes.
        self._health = SiteHealth({})

    def note_change(self, node: NodeLink) -> None:
        self._stale[node] = None

    def current(self, by_disk: Mapping[str, NodeLink], given_up: Container[str]) -> SiteHealth:
        """It is the same object for as long as nothing changes."""
        draining = frozenset(self._register.draining())
        before, disks = self._health, self._health.disks
        if by_disk is not self._by_disk or draining != self._draining:
            self._begin_again(by_disk, draining)
            disks = {}
        if stale := [(self._disk_of[n], n) for n in self._stale if n in self._disk_of]:
            disks = {**disks, **{disk: self._describe(disk, node) for disk, node in stale}}
        self._stale = {node: None for disk, node in stale if self._changes_with_time(disks[disk])}
        patience = min(self._repair_after, WAITED_FOR)
        awaiting = any(node.silent_for() < patience for node in self._unnamed)
        is_same = (awaiting, given_up) == (before.awaiting_disks, before.given_up)
        if disks is not before.disks or not is_same:
            self._health = SiteHealth(disks, awaiting, given_up)
        return self._health

    def _begin_again(self, by_disk: Mapping[str, NodeLink], draining: Collection[str]) -> None:
        self._by_disk, self._draining = by_disk, draining
        self._disk_of = {node: disk for disk, node in by_disk.items()}
        self._unnamed = [node for node in self._nodes.values() if node not in self._disk_of]
        self._stale = dict.fromkeys(self._disk_of)
        self._former = {name: frozenset([name]) for name in self._nodes}
        for enrolled in self._register.disks().values():
            if enrolled.node in self._former:
                self._former[enrolled.node] |= {enrolled.name}

    def _changes_with_time(self, disk: DiskHealth) -> bool:
        is_given_up = disk.overdue and disk.silent_for >= WAITED_FOR
        return bool(disk.lag) or not (disk.writable or is_given_up)

    def _describe(self, disk: str, node: NodeLink) -> DiskHealth:
        vitals, silent_for = node.vitals, node.silent_for()
        spare = vitals.free + vitals.for_repair + vitals.for_sealing if vitals else 0
        return DiskHealth(
            disk,
            node.domain,
            up=node.up,
            writable=node.writable,
            lag=node.lag,
            draining=node.name in self._draining,
            overdue=silent_for >= self._repair_after,
            free=vitals.free + vitals.for_repair if vitals else 0,
            room=node.room,
            replaces=self._former[node.name],
            used=vitals.used - vitals.aside if vitals else 0,
            silent_for=silent_for,
            for_repair=vitals.for_repair if vitals else 0,
            for_sealing=vitals.for_sealing if vitals else 0,
            stripe_bytes=vitals.stripe_bytes if vitals else 0,
            node=node.section.name,
            host=node.section.host,
            flash=node.is_flash,
            capacity=vitals.used + spare if vitals else 0,
        )
