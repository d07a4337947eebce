"""Joins a site's catalog and its nodes. The nodes copy its log, and it names their disks."""

import asyncio
import contextlib
from collections.abc import Awaitable, Callable, Collection, Iterable, Mapping, Sequence

from cubelake.catalog.log.freshness import Freshness
from cubelake.catalog.log.log_replicas import LogReplicas
from cubelake.catalog.log.replica import Replica
from cubelake.catalog.log.stalls import LOOK_EVERY, Stalls
from cubelake.catalog.stores import open_store
from cubelake.catalog.supervisor.coordinator import name_awaited, supervisors_of
from cubelake.catalog.supervisor.witness import ASK_EVERY, Supervisors
from cubelake.config import LakeConfig
from cubelake.errors import Unavailable
from cubelake.host.process import Background
from cubelake.membership.belonging import CatalogIdentity
from cubelake.membership.clocks import ClockNote
from cubelake.membership.nodes import Nodes
from cubelake.membership.register import Enrolled, Register, lacks_era
from cubelake.model.arrays import Ints
from cubelake.model.slices import Address
from cubelake.node.calls import Pulse, Vitals
from cubelake.transport import Credentials

SYNC_WAIT = 1.0  # within a heartbeat
ReadDigests = Callable[[list[Address]], Awaitable[list[bytes | None]]]


def open_storage(
    config: LakeConfig,
    gateway: str,
    credentials: Credentials,
    background: Background,
    read_digests: ReadDigests | None = None,
) -> tuple[Replica, Nodes]:
    site, settings = config.locate(gateway).site, config.settings
    store = open_store(config, site, gateway)
    register = _Register(site, lambda: catalog, read_digests)
    nodes = Nodes(site, credentials, settings, background, register, gateway)
    log_replicas = LogReplicas(nodes, lambda: catalog.view, settings)
    catalog: Replica = Replica(store, log_replicas, settings.site_deadline)
    catalog.is_alone = len(config.sites) == 1
    catalog.witness = stalls = Stalls(nodes.connected)
    background.repeat(stalls.watch, LOOK_EVERY)
    if peers := supervisors_of(config.sites[site], credentials):
        catalog.explain_silence = lambda: name_awaited(peers)
        catalog.witness = supervisors = Supervisors(peers, catalog.sync, stalls)
        background.repeat(supervisors.watch, ASK_EVERY)
        catalog.shortcut = freshness = Freshness(catalog, peers)
        supervisors.note_board = freshness.note_turn
        background.repeat(freshness.serve, 0)
    return catalog, nodes


class _Register(Register):
    def __init__(
        self, site: str, catalog: Callable[[], Replica], read_digests: ReadDigests | None
    ) -> None:
        self._site, self._catalog = site, catalog
        self._read_digests = read_digests or super().digests

    def owner(self) -> CatalogIdentity:
        view, trusted = self._catalog().view, self._catalog().ready
        other_site = "" if view.site == self._site else view.site
        return CatalogIdentity(view.lake, view.generation, trusted, view.next_volume, other_site)

    def pulse(self, accepted: Vitals | None) -> Pulse:
        catalog = self._catalog()
        pulse = Pulse(catalog.format, catalog.fresh_index)
        if accepted:
            pulse.accepted_history = accepted.history
            if pulse.index and not catalog.view.disowns(accepted):
                pulse.history = catalog.view.history
        return pulse

    def clock(self) -> ClockNote | None:
        return self._catalog().view.clock if self._catalog().ready else None

    async def disowns(self, vitals: Vitals) -> bool:
        catalog, (served, _) = self._catalog(), vitals.history
        if catalog.ready and served > catalog.view.index:  # Another gateway may have told it.
            with contextlib.suppress(Unavailable, TimeoutError):
                async with asyncio.timeout(SYNC_WAIT):
                    if served > (await catalog.sync()).index:
                        return True
        return catalog.view.disowns(vitals)

    def is_known_history(self, vitals: Vitals) -> bool:
        view = self._catalog().view
        return vitals.history[0] <= view.index and not view.disowns(vitals)

    def is_sealed(self, number: int) -> bool:
        volume = self._catalog().view.volumes.get(number)
        return bool(volume and (volume.sealed_in or self.stripe_mark(number)))

    def stripe_mark(self, number: int) -> int:
        volume = self._catalog().view.volumes.get(number)
        return volume.stripe.mark if volume and volume.stripe else 0

    def live_fields(self, number: int) -> Ints:
        view = self._catalog().view
        return view.contents(number)[0] if number in view.volumes else super().live_fields(number)

    async def digests(self, addresses: list[Address]) -> list[bytes | None]:
        return await self._read_digests(addresses)

    def has_lost_its_era(self, vitals: Vitals) -> bool:
        is_known = not self._catalog().view.awaits_eras and vitals.serial in self.disks()
        return is_known and lacks_era(vitals)

    def disks(self) -> Mapping[str, Enrolled]:
        return self._catalog().view.disks

    def draining(self) -> Collection[str]:
        return self._catalog().view.draining

    async def volumes_on(self, disk: str) -> Mapping[int, Sequence[str]]:
        with contextlib.suppress(Unavailable, TimeoutError):  # A sync may need that very disk.
            async with asyncio.timeout(SYNC_WAIT):
                await self._catalog().sync()
        view = self._catalog().view
        placed = set(view.volumes_on.get(disk, ())).difference(view.empty_stripes())
        return {n: view.volumes[n].disks for n in sorted(placed) if not view.volumes[n].sealed_in}

    def placed_on(self) -> Iterable[str]:
        return self._catalog().view.volumes_on

    def damaged_strays(self, vitals: Vitals) -> list[int] | None:
        view = self._catalog().view
        if not (self._catalog().ready and (disk := view.disks.get(vitals.serial))):
            return None
        return [n for n in vitals.damaged if n not in view.volumes_on.get(disk.name, ())]
