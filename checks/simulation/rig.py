"""What the faults act on: `checks.promises.faults.rig`, with simulated processes and links."""

import asyncio
import contextlib
import threading
from collections.abc import Coroutine, Iterator
from pathlib import Path
from typing import Any, TypeVar

from checks.promises.faults.disks import DiskState
from checks.promises.faults.rig import Rig
from checks.promises.setups import Machines
from checks.simulation.machine.loop import Loop
from checks.simulation.machine.network import network
from checks.simulation.runtime import give_identity, identity_of
from checks.simulation.servers import Logs, Servers
from cubelake.local import LocalCluster
from cubelake.runtime.system import FileIdentity

T = TypeVar("T")


class Links:
    """In place of `local.links`. A delay is a round trip."""

    def set(self, a: str, b: str, *, delay: float, loss: float) -> None:
        for path in (network.path(a, b), network.path(b, a)):
            path.delay, path.loss = delay / 2, loss

    def cut(self, a: str, b: str, *, one_way: bool = False) -> None:
        network.path(a, b).cut = True
        network.path(b, a).cut |= not one_way

    def heal(self, a: str, b: str) -> None:
        network.path(a, b).cut = network.path(b, a).cut = False

    def restore(self, conditions: dict[str, Any]) -> None:
        pass

    def specs(self) -> list[Any]:
        return []


class Cluster(LocalCluster):
    processes: Any
    links: Any

    def __init__(self, folder: Path, logs: Logs) -> None:
        super().__init__(folder)
        self.processes, self.links = Servers(self.config_path, logs), Links()

    def pid(self, name: str) -> int | None:
        return 1 if self.processes.find(name) else None


class SimulatedRig(Rig):
    network: Any

    def __init__(
        self, folder: Path, logs: Logs, *, machines: Machines, disks: int = 1, flash: bool = False
    ) -> None:
        self.machines, self.disks, self.flash = machines, disks, flash
        self.cluster = Cluster(folder, logs)
        self.cluster.folder.mkdir(parents=True)
        self.servers: Servers = self.cluster.processes
        self.network = network
        self._another_lake = Cluster(folder.with_name("another-lake"), logs)
        self._configuring = threading.Lock()
        self._handled: set[Path] = set()  # disks that a fault or an operator may have written to
        self._identities: dict[Path, dict[Path, FileIdentity]] = {}  # in each disk's last snapshot

    def start(self, *names: str) -> None:
        for name in names:
            self._make_folders(name)
            folder = super().disk(name)
            is_new = (self.disks > 1 or self.flash) and folder.exists()
            is_new = is_new and not self.servers.knows(folder)
            if folder in self._handled or is_new:
                self._handled.discard(folder)
                self.servers.disk(folder).settle()
        for name in names:
            self._hand_out_keys(name)
        self.cluster.start(*names, wait=False)

    def disk(self, name: str) -> Path:
        self._handled.add(folder := super().disk(name))
        return folder

    def snapshot(self, disk: Path, backup: Path) -> None:
        super().snapshot(disk, backup)
        self._identities[disk] = {path: identity_of(path) for path in sorted(disk.rglob("*"))}

    def roll_back(self, backup: Path, disk: Path) -> None:
        """Here even a file that was changed or replaced since gets its old identity back."""
        super().roll_back(backup, disk)
        for path, identity in self._identities[disk].items():
            give_identity(path, identity)

    def run(self, work: Coroutine[Any, Any, T]) -> T:
        with asyncio.Runner(loop_factory=Loop) as runner:
            return runner.run(work)

    def set_clock(self, name: str, shift: int) -> None:
        self.servers.set_clock(name, shift)

    def leave_room(self, folder: Path, room: int) -> None:
        self.servers.disk(folder).room = room

    def sync(self, folder: Path) -> None:
        self.servers.disk(folder.parent).settle_part(folder)

    @contextlib.contextmanager
    def ailing_disk(self, name: str, state: DiskState) -> Iterator[None]:
        disk = self.servers.disk(super().disk(name))
        disk.failing = state is DiskState.FAILING
        disk.hang(not disk.failing)
        try:
            yield
        finally:
            disk.failing = False
            disk.hang(False)
