"""A local cluster whose processes are started so that each kind of fault can reach them."""

import asyncio
import contextlib
import fcntl
import subprocess
import sys
import threading
from collections.abc import Callable, Coroutine, Iterator, Mapping
from pathlib import Path
from typing import Any, TypeVar

from msgspec.structs import replace

import cubelake
from checks.promises.faults import disks
from checks.promises.faults.clocks import Clocks
from checks.promises.faults.disks import DiskState
from checks.promises.faults.network import Network
from checks.promises.faults.preloads import Preload
from checks.promises.health import site_complaint
from checks.promises.setups import Machines, folder_of, gather_disks, share_machines
from cubelake.catalog.supervisor import GetStatus
from cubelake.cli.operating.disks import ask_disk
from cubelake.config import LakeConfig, MemberConfig, Settings, save_config
from cubelake.host.files import write_private
from cubelake.local import LocalCluster
from cubelake.local.control import call_gateway
from cubelake.node.calls import Cleanup
from cubelake.security.certificates import issue_federation
from cubelake.security.keys import encode_keys, keys_file
from cubelake.transport import Call, Credentials, Peer

T = TypeVar("T")


class Rig:
    """`isolated` means that this process has network and mount namespaces of its own."""

    def __init__(
        self,
        folder: Path,
        environment: Mapping[str, str],
        *,
        isolated: bool,
        machines: Machines,
        disks: int = 1,
        flash: bool = False,
    ) -> None:
        self.machines, self.disks, self.flash = machines, disks, flash
        self.cluster = LocalCluster(folder)
        self.cluster.folder.mkdir(parents=True)
        self.network = Network() if isolated else None
        self._clocks = Clocks(self.cluster.folder / "clocks")
        self._disks = Preload(self.cluster.folder / "disks", "disk.c")
        self._another_lake = LocalCluster(folder.with_name("another-lake"))
        self._environment = environment
        self._configuring = threading.Lock()

    def make_another_lake(self, fill: Callable[[LocalCluster], None], **shape: Any) -> None:
        """Before `up`. It has this lake's names and ports, as an earlier life of it would."""
        sites = self._configure(**shape).sites
        other = self._another_lake
        gather_disks(config := other.configure(**shape, **self._bays()).config)
        for name, site in config.sites.items():
            for role in ("gateways", "nodes", "members"):
                pairs = zip(getattr(sites[name], role), getattr(site, role), strict=True)
                setattr(site, role, [_with_folders_of(theirs, ours) for ours, theirs in pairs])
        _save(config, other)
        with other.up():
            fill(other)

    def foreign(self, site: str, disk: Path) -> Path:
        """The other lake's folder in the place of this one. It has none for a node added since."""
        other = self._another_lake
        twin = other.folder / disk.relative_to(self.cluster.folder)
        return twin if twin.exists() else folder_of(other.config, other.names(site, "node")[0])

    def up(self, **shape: Any) -> None:
        self._configure(**shape)
        self.cluster.links.restore({"delay": 0.0})
        self.start(*self.cluster.names())
        self.cluster.wait_ready(*self.cluster.names())
        once = cubelake.Timeouts(retry=0)
        self.lakes = {s: self.cluster.connect(s, timeouts=once) for s in self.cluster.config.sites}

    def start(self, *names: str) -> None:
        for name in names:
            self._hand_out_keys(name)
            if self.network and not self.disk(name).is_mount():
                disks.mount(self.disk(name))
            self._make_folders(name)
            clock = self._clocks.environment(name)
            environment = {
                **self._environment,
                **clock,
                "LD_PRELOAD": f"{clock['LD_PRELOAD']} {self._disks.library}",
                "DISK_STATE_FILE": str(self._disks.file(name)),
                "DISK_FOLDER": str(self.disk(name)),
            }
            with self.network.spawning(name) if self.network else contextlib.nullcontext():
                self.cluster.start(name, env=environment, wait=False)

    def _make_folders(self, name: str) -> None:
        """A node with several disks leaves that to whoever mounts them."""
        for _, node, disk in self.cluster.config.disks() if self.disks > 1 or self.flash else ():
            if node.name == name:
                Path(disk.data).mkdir(exist_ok=True)

    def _hand_out_keys(self, name: str) -> None:
        """As `deploy` does. A process that finds its keys does not read the secret."""
        config = self.cluster.config
        if config.locate(name)[1] != "gateway":
            keys = encode_keys(config, config.secret(), name)
            write_private(keys_file(self.cluster.folder, name), keys)

    def add_node(self, site: str) -> str:
        with self._configuring:
            self._configure(sites=[site], nodes=len(self.cluster.names(site, "node")) + 1)
        name = self.cluster.names(site, "node")[-1]
        self.start(name)
        self.reload(site)
        return name

    def rename(self, name: str, suffix: str) -> str:
        """A stopped node, in the config alone. Returns its new name."""
        with self._configuring:
            config = self.cluster.config
            node = config.locate(name)[2]
            node.name = f"{folder_of(config, name).name}-{suffix}"
            _save(config, self.cluster)
        return node.name

    def set_capacity(self, site: str, capacity: int | None) -> None:
        """Of each of its nodes, from their next start."""
        with self._configuring:
            config = self.cluster.config
            for node in config.sites[site].nodes:
                node.capacity = capacity
            _save(config, self.cluster)

    def set_disk_capacity(self, name: str, capacity: int | None) -> None:
        with self._configuring:
            config = self.cluster.config
            config.disks_named(name)[0].disk.capacity = capacity
            _save(config, self.cluster)

    def restart_with(self, settings: Mapping[str, Any]) -> None:
        """Every gateway and node. Settings that are not given return to their defaults."""
        names = [*self.cluster.names(role="gateway"), *self.cluster.names(role="node")]
        self.cluster.stop(*names)
        config = self.cluster.config
        config.settings = Settings(**settings)
        _save(config, self.cluster)
        self.start(*names)
        self.cluster.wait_ready(*names)

    def _bays(self) -> dict[str, int]:
        bays = {"disks": self.disks - self.flash, "flash_disks": int(self.flash)}
        return bays if self.disks > 1 else {}

    def _configure(self, **shape: Any) -> LakeConfig:
        config = self.cluster.configure(**shape, **self._bays()).config
        if self.disks > 1:
            gather_disks(config)
            _save(config, self.cluster)
        if self.machines != "apart":
            share_machines(config, self.machines)
            _save(config, self.cluster)
        return config

    def machine_of(self, name: str) -> list[str]:
        """The processes on the same machine as this one, which is among them."""
        config = self.cluster.config
        site, _, section = config.locate(name)
        if self.machines == "apart":
            return [name]
        names = self.cluster.names(site)
        return [other for other in names if config.locate(other).section.host == section.host]

    def snapshot(self, disk: Path, backup: Path) -> None:
        disks.copy(disk, backup)

    def roll_back(self, backup: Path, disk: Path) -> None:
        disks.write_back(backup, disk)

    def finish_cleanup(self) -> None:
        """As `cubelake cleanup --go-on --free` does on every node."""
        config = self.cluster.config
        for disk in config.disks():
            with contextlib.suppress(cubelake.CubelakeError):  # The census then shows what is left.
                self.run(ask_disk(config, disk, Cleanup(go_on=True, free=True), timeout=5))

    def run(self, work: Coroutine[Any, Any, T]) -> T:
        return asyncio.run(work)

    def reload(self, site: str) -> None:
        for gateway in (config := self.cluster.config).sites[site].gateways:
            call_gateway(config, gateway, "POST", "/v1/admin/reload", token=self.cluster.token)

    def rescue(self, gateway: str, *options: str) -> str:
        """What the command prints."""
        command = [sys.executable, "-m", "cubelake", "rescue", str(self.cluster.config_path)]
        done = subprocess.run([*command, gateway, *options], capture_output=True, text=True)
        return done.stdout + done.stderr

    def set_clock(self, name: str, shift: int) -> None:
        self._clocks.shift(name, shift)

    @contextlib.contextmanager
    def ailing_disk(self, name: str, state: DiskState) -> Iterator[None]:
        node = self.node_of(name)
        number = 0 if node == name else int(self.disk(name).name.removeprefix("disk-"))
        with self._disks.file(node).open() as gate:
            fcntl.flock(gate, fcntl.LOCK_EX)
            self._disks.set(node, state + 256 * number)
            try:
                yield
            finally:
                self._disks.set(node, DiskState.SOUND)

    def disk(self, name: str) -> Path:
        return folder_of(self.cluster.config, name)

    def node_of(self, disk: str) -> str:
        return self.cluster.config.disks_named(disk)[0].node.name

    def sync(self, folder: Path) -> None:
        """What an operator did to a disk of a running node outlasts a power cut."""

    def ports(self, name: str) -> list[int]:
        """Where other servers call it. Clients' calls to a gateway are never cut."""
        _, role, section = self.cluster.config.locate(name)
        kinds = ["peer_port"] if role == "gateway" else ["port", "peer_port", "control_port"]
        return [getattr(section, kind) for kind in kinds if hasattr(section, kind)]

    def dead(self, site: str) -> list[str]:
        return [name for name in self.cluster.names(site) if self.cluster.pid(name) is None]

    def complaint(self, site: str, *, repaired: bool) -> str | None:
        for member in self.cluster.config.sites[site].members:
            if complaint := self.run(self._member_complaint(member)):
                return f"{member.name}: {complaint}"
        for gateway in (config := self.cluster.config).sites[site].gateways:
            try:
                call_gateway(config, gateway, "GET", "/v1/health", timeout=5)
            except cubelake.CubelakeError as error:
                return f"{gateway.name}: {error}"
        return site_complaint(self.lakes[site], repaired=repaired)

    async def _member_complaint(self, member: MemberConfig) -> str | None:
        try:
            status = await self._ask(member, member.control_port, GetStatus())
        except cubelake.CubelakeError as error:
            return str(error)
        return None if status.serving and status.audited else str(status)

    async def _ask(self, process: MemberConfig, port: int, call: Call[T]) -> T:
        credentials = Credentials.of(self.cluster.config, process.name)
        peer = Peer(process.name, process.host, port, credentials)
        try:
            return await peer.ask(call, timeout=5)
        finally:
            peer.close()


def _with_folders_of(theirs: Any, ours: Any) -> Any:
    return replace(
        ours, **{key: getattr(theirs, key) for key in ("data", "disks") if hasattr(ours, key)}
    )


def _save(config: LakeConfig, cluster: LocalCluster) -> None:
    """With certificates for its names and addresses."""
    if config.tls:
        issue_federation(config, Path(config.tls.folder))
    save_config(config, cluster.config_path)
