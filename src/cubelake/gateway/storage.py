"""Joins a site's catalog and its nodes. The nodes copy its log, and it names their disks."""

from collections.abc import Callable, Container, Iterable, Mapping

from cubelake.catalog.log.log_replicas import LogReplicas
from cubelake.catalog.log.replica import Replica
from cubelake.catalog.stores import open_store
from cubelake.catalog.supervisor.coordinator import name_awaited, supervisors_of
from cubelake.catalog.supervisor.witness import ASK_EVERY, Supervisors
from cubelake.config import LakeConfig
from cubelake.host.process import Background
from cubelake.membership.belonging import CatalogIdentity
from cubelake.membership.clocks import ClockNote
from cubelake.membership.nodes import Nodes
from cubelake.membership.register import Enrolled, Register
from cubelake.node.calls import Pulse, Vitals
from cubelake.transport import Credentials


def open_storage(
    config: LakeConfig, gateway: str, credentials: Credentials, background: Background
) -> tuple[Replica, Nodes]:
    site, settings = config.locate(gateway).site, config.settings
    store = open_store(config, site, gateway)
    register = _Register(site, lambda: catalog)
    nodes = Nodes(site, credentials, settings, background, register, gateway)
    log_replicas = LogReplicas(nodes, lambda: catalog.view, settings.repair_after)
    catalog: Replica = Replica(store, log_replicas, settings.site_deadline)
    if peers := supervisors_of(config.sites[site], credentials):
        catalog.explain_silence = lambda: name_awaited(peers)
        catalog.witness = supervisors = Supervisors(peers, catalog.sync)
        background.repeat(supervisors.watch, ASK_EVERY)
    return catalog, nodes


class _Register(Register):
    def __init__(self, site: str, catalog: Callable[[], Replica]) -> None:
        self._site, self._catalog = site, catalog

    def owner(self) -> CatalogIdentity:
        view, trusted = self._catalog().view, self._catalog().ready
        other_site = "" if view.site == self._site else view.site
        return CatalogIdentity(view.lake, view.generation, trusted, view.next_volume, other_site)

    def pulse(self) -> Pulse:
        return Pulse(self._catalog().format, self._catalog().fresh_index)

    def clock(self) -> ClockNote | None:
        return self._catalog().view.clock if self._catalog().ready else None

    def disowns(self, vitals: Vitals) -> bool:
        return self._catalog().view.disowns(vitals)

    def disks(self) -> Mapping[str, Enrolled]:
        return self._catalog().view.disks

    def draining(self) -> Container[str]:
        return self._catalog().view.draining

    def placed_on(self) -> Iterable[str]:
        return self._catalog().view.volumes_on

    def damaged_strays(self, vitals: Vitals) -> list[int] | None:
        view = self._catalog().view
        if not (self._catalog().ready and (disk := view.disks.get(vitals.serial))):
            return None
        return [n for n in vitals.damaged if n not in view.volumes_on.get(disk.name, ())]
