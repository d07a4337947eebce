"""What every part of a gateway works with: its site's nodes and catalog, and the other gateways."""

import asyncio
import contextlib
from collections.abc import Callable, Container, Mapping
from pathlib import Path
from typing import Any, TypeVar

from cubelake.catalog.log.log_replicas import LogReplicas
from cubelake.catalog.log.replica import Replica
from cubelake.catalog.stores import open_store
from cubelake.catalog.view import View
from cubelake.config import load_config
from cubelake.errors import BadRequest
from cubelake.gateway.operations.metrics import Metrics
from cubelake.host.process import Background
from cubelake.layout import Layout, ReplicatedLayout, SealedLayout
from cubelake.membership.belonging import CatalogIdentity
from cubelake.membership.gateways import Gateways, Greet
from cubelake.membership.nodes import Nodes
from cubelake.membership.register import Enrolled, Register
from cubelake.node.calls import Pulse
from cubelake.runtime import runtime
from cubelake.transport import Credentials
from cubelake.transport.server import Handler

T = TypeVar("T")


class Site:
    def __init__(self, config_path: Path, gateway: str) -> None:
        self.config_path = config_path
        self.config = config = load_config(config_path)
        self.config_fingerprint = config.fingerprint()
        self.settings = config.settings
        self.name = config.locate(gateway)[0]
        self.gateway = gateway
        self.incarnation = runtime().random.getrandbits(48)
        self.credentials = Credentials.of(config, gateway)
        self.background = Background()
        self.metrics = Metrics()
        self.store = open_store(config, self.name, gateway)
        self.nodes = Nodes(self.credentials, self.settings, self.background, _Register(self))
        self.log_replicas = LogReplicas(
            self.nodes, lambda: self.view.draining, self.settings.repair_after
        )
        self.catalog: Replica = Replica(self.store, self.log_replicas, self.settings.site_deadline)
        self.nodes.pulse = lambda: Pulse(self.catalog.format, self.catalog.fresh_index)
        self.nodes.disowned = lambda vitals: self.view.disowns(vitals)
        self.gateways = Gateways(
            gateway, self.credentials, self.background, lambda: Greet(gateway, self.view.index)
        )
        self.handlers: dict[type, Handler] = {}  # for calls from gateways, this one included
        self._threads = runtime().thread_pool(self.settings.threads, "work")
        # Apart, since an upload may wait long for ecCodes, and reads must not queue behind it.
        self.upload_threads = runtime().thread_pool(self.settings.threads, "upload")

    @property
    def view(self) -> View:
        """Perhaps a little behind. `catalog.sync()` gives the current one."""
        return self.catalog.view

    def reload(self) -> None:
        """Take up changed nodes, gateways, sites and routes. Settings need a restart."""
        config = load_config(self.config_path)
        if config.locate(self.gateway)[:2] != (self.name, "gateway"):
            raise BadRequest(f"the config no longer has {self.gateway} as a gateway of {self.name}")
        self.config, self.config_fingerprint = config, config.fingerprint()
        self.nodes.configure(self.config.sites[self.name])
        self.gateways.configure(self.config)

    def siblings_agree(self) -> bool:
        return all(link.agrees_on(self.config_fingerprint) for link in self.gateways.siblings)

    def layout_of(self, number: int) -> ReplicatedLayout | SealedLayout | None:
        """None for a volume that the catalog has dropped."""
        volume = self.view.volumes.get(number)
        if volume and volume.stripe:
            return SealedLayout(volume.disks, volume.stripe.data_shards)
        copies = self.nodes.copies if volume and volume.disks else 0  # Else it is in a stripe.
        return ReplicatedLayout(volume.disks, copies) if volume else None

    def knows_all(self, layout: Layout) -> bool:
        """Whether any of its disks that no node has is gone for good, and not just unheard."""
        if len(self.nodes.holding(layout.disks)) == len(layout.disks):
            return True
        return self.siblings_agree() and len(self.nodes.answering(self.nodes.by_disk)) == len(
            self.nodes.all
        )

    async def reload_if_behind(self) -> None:
        """A gateway that was paused or cut off may have missed the order to reload."""
        if not self.siblings_agree():
            with contextlib.suppress(BadRequest):  # Status shows the disagreement meanwhile.
                self.reload()

    def check_site(self, name: str) -> str:
        if name not in self.config.sites:
            raise BadRequest(f"unknown site {name!r}: choose from {', '.join(self.config.sites)}")
        return name

    def compute(self, work: Callable[..., T], *arguments: Any) -> asyncio.Future[T]:
        return asyncio.get_running_loop().run_in_executor(self._threads, work, *arguments)


class _Register(Register):
    def __init__(self, site: Site) -> None:
        self._site = site

    def owner(self) -> CatalogIdentity:
        site, view = self._site, self._site.view
        other_site = "" if view.site == site.name else view.site
        generation, trusted = site.view.generation, site.catalog.ready
        return CatalogIdentity(view.lake, generation, trusted, view.next_volume, other_site)

    def disks(self) -> Mapping[str, Enrolled]:
        return self._site.view.disks

    def draining(self) -> Container[str]:
        return self._site.view.draining
