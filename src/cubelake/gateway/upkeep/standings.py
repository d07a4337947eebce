"""Which disks have changed, since the janitor last looked, in a way that concerns their volumes."""

from typing import NamedTuple

from cubelake.catalog.view import View
from cubelake.membership.nodes import Nodes
from cubelake.placement import DiskHealth, SiteHealth


class DiskStanding(NamedTuple):
    """Of a disk. Whenever this changes, its volumes need a look."""

    # While it is up: its node's incarnation and outages, and whether its clean-up has stopped.
    # Jobs pass over a node that is down, so an outage counts even if it fell between two looks.
    session: tuple[int, int, bool] | None
    leaving: bool
    absent: bool  # It is waited for, except by volumes that it leaves with little margin.
    gone_since: float | None  # It may have come back, and gone again, between two looks.
    domain: str | None


class Standings:
    def __init__(self, nodes: Nodes) -> None:
        self._nodes = nodes
        self._seen: dict[str, DiskStanding] = {}
        # Of disks that are up. One has the standing that was seen while its health is this object.
        self._steady: dict[str, DiskHealth] = {}
        self._all_steady: SiteHealth | None = None

    def changed(self, view: View) -> dict[str, DiskStanding]:
        """Those that differ from what was last noted."""
        health, steady, changed = self._nodes.health(), self._steady, {}
        disks = () if health is self._all_steady else health.disks.items()
        if not (suspects := [name for name, disk in disks if steady.get(name) is not disk]):
            self._all_steady = health
        for disk in sorted([*suspects, *view.volumes_on.keys() - health.disks.keys()]):
            if (standing := self._standing(disk, health)) != self._seen.get(disk):
                changed[disk] = standing
            elif standing.session and standing.gone_since is None:
                steady[disk] = health.disks[disk]
        return changed

    def note(self, disk: str, standing: DiskStanding) -> DiskStanding | None:
        """Returns the one before."""
        before, self._seen[disk] = self._seen.get(disk), standing
        self._steady.pop(disk, None)
        self._all_steady = None
        return before

    def _standing(self, disk: str, health: SiteHealth) -> DiskStanding:
        node, session = self._nodes.by_disk.get(disk), None
        if node and node.up and node.vitals:
            session = node.vitals.incarnation, node.outages, node.vitals.held > 0
        absent = disk in health.disks and health.disks[disk].is_absent
        gone_since = self._nodes.gone_since.get(disk)
        domain = node.domain if node else None
        return DiskStanding(session, not health.is_staying(disk), absent, gone_since, domain)
