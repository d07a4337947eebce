"""A local cluster whose processes are started so that each kind of fault can reach them."""

import asyncio
import contextlib
import threading
from collections.abc import Mapping
from pathlib import Path
from typing import Any

import cubelake
from checks.promises.faults import disks
from checks.promises.faults.clocks import Clocks
from checks.promises.faults.network import Network
from checks.promises.health import site_complaint
from cubelake.catalog.supervisor import GetStatus
from cubelake.config import MemberConfig
from cubelake.local import LocalCluster
from cubelake.local.control import call_gateway
from cubelake.transport import Credentials, Peer


class Rig:
    """`isolated` means that this process has network and mount namespaces of its own."""

    def __init__(self, folder: Path, environment: Mapping[str, str], *, isolated: bool) -> None:
        self.cluster = LocalCluster(folder)
        self.cluster.folder.mkdir(parents=True)
        self.network = Network() if isolated else None
        self.clocks = Clocks(self.cluster.folder / "clocks")
        self._environment = environment
        self._configuring = threading.Lock()

    def up(self, **shape: Any) -> None:
        self.cluster.configure(**shape)
        self.cluster.links.restore({"delay": 0.0})
        self.start(*self.cluster.names())
        self.cluster.wait_ready(*self.cluster.names())
        once = cubelake.Timeouts(retry=0)
        self.lakes = {s: self.cluster.connect(s, timeouts=once) for s in self.cluster.config.sites}

    def start(self, *names: str) -> None:
        for name in names:
            if self.network and not self.disk(name).is_mount():
                disks.mount(self.disk(name))
            environment = {**self._environment, **self.clocks.environment(name)}
            with self.network.spawning(name) if self.network else contextlib.nullcontext():
                self.cluster.start(name, env=environment, wait=False)

    def add_node(self, site: str) -> str:
        with self._configuring:
            self.cluster.configure(sites=[site], nodes=len(self.cluster.names(site, "node")) + 1)
        name, config = self.cluster.names(site, "node")[-1], self.cluster.config
        self.start(name)
        for gateway in config.sites[site].gateways:
            call_gateway(config, gateway, "POST", "/v1/admin/reload", token=self.cluster.token)
        return name

    def disk(self, name: str) -> Path:
        return self.cluster.data(name)

    def ports(self, name: str) -> list[int]:
        """Where other servers call it. Clients' calls to a gateway are never cut."""
        _, role, section = self.cluster.config.locate(name)
        kinds = ["peer_port"] if role == "gateway" else ["port", "peer_port", "control_port"]
        return [getattr(section, kind) for kind in kinds if hasattr(section, kind)]

    def dead(self, site: str) -> list[str]:
        return [name for name in self.cluster.names(site) if self.cluster.pid(name) is None]

    def complaint(self, site: str, *, repaired: bool) -> str | None:
        for member in self.cluster.config.sites[site].members:
            if complaint := asyncio.run(self._member_complaint(member)):
                return f"{member.name}: {complaint}"
        for gateway in (config := self.cluster.config).sites[site].gateways:
            try:
                call_gateway(config, gateway, "GET", "/v1/health", timeout=5)
            except cubelake.CubelakeError as error:
                return f"{gateway.name}: {error}"
        return site_complaint(self.lakes[site], repaired=repaired)

    async def _member_complaint(self, member: MemberConfig) -> str | None:
        credentials = Credentials.of(self.cluster.config, member.name)
        peer = Peer(member.name, member.host, member.control_port, credentials)
        try:
            status = await peer.ask(GetStatus(), timeout=5)
        except cubelake.CubelakeError as error:
            return str(error)
        finally:
            peer.close()
        return None if status.serving and status.audited else str(status)
