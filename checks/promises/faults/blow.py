"""What every kind of fault is made of: whom it aims at, what it needs, and one instance of it."""

import random
import time
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path
from typing import Literal

from checks.promises.faults import disks
from checks.promises.faults.rig import Rig
from checks.promises.workload.clients import Clients

# Victims, as how many to draw of each role. None is all of them.
Aim = dict[str, int | None]
GATEWAY: Aim = {"gateway": 1}
NODE: Aim = {"node": 1}
MEMBER: Aim = {"catalog": 1}
TWO_NODES: Aim = {"node": 2}
TWO_MEMBERS: Aim = {"catalog": 2}
ONE_OF_EACH = GATEWAY | NODE | MEMBER
NODES: Aim = {"node": None}
CATALOG: Aim = {"catalog": None}
GATEWAYS: Aim = {"gateway": None}
SITE = NODES | CATALOG | GATEWAYS
MACHINE: Aim = {"machine": 1}  # all its processes, in a run whose processes share machines
# These are for a run whose nodes have several disks. The last is two disks of one node.
DISK: Aim = {"disk": 1}
TWO_DISKS: Aim = {"disk": 2}
NEIGHBOURS: Aim = {"neighbour": 2}
FLASH: Aim = {"flash": None}  # all such disks of a site that has a flash tier
ANY_ONE = [GATEWAY, NODE, MEMBER]
OTHER_SITES: list[Aim] = [{"site": 1}, {"site": None}]
LONGEST_HOLD = 30.0  # seconds, so that a run with default timers still has several faults


class NoRecovery(Exception):
    """Going on would ask more of the lake than it promises."""


@dataclass
class Blow:
    """One fault in the making. `victims` are processes or disks of `site`, or other sites.

    An embedded catalog has no process. To aim at it is to aim at its file and all the gateways.
    """

    rig: Rig
    clients: Clients  # of the faults' own
    dice: random.Random
    site: str
    victims: list[str]
    embedded_catalog: Path | None = None  # its folder, if it is aimed at
    leaves_calls: bool = False  # as in the record

    @property
    def disks(self) -> list[Path]:
        return [*map(self.rig.disk, self.victims), *filter(None, [self.embedded_catalog])]

    def backup(self, disk: Path) -> Path:
        return self.rig.cluster.folder / "backups" / disk.name

    def back_up(self) -> None:
        """A snapshot of the victims' disks at one instant."""
        self.rig.cluster.pause(*self.victims)
        time.sleep(0.05)  # for calls that are in the kernel
        for disk in self.disks:
            self.rig.snapshot(disk, self.backup(disk))
        self.rig.cluster.resume(*self.victims)

    def restore(self) -> None:
        for disk in self.disks:
            disks.copy(self.backup(disk), disk)

    def roll_back(self) -> None:
        """As a file system or a hypervisor does it, so that no file looks like a copy."""
        for disk in self.disks:
            self.rig.roll_back(self.backup(disk), disk)

    def hold(self) -> None:
        """Below or above the times after which a peer counts as down, and repair begins."""
        longest = min(self.rig.cluster.config.settings.repair_after, LONGEST_HOLD) + 5
        time.sleep(self.dice.choice([0.3, 1.5, 3, 5, longest]) * self.dice.uniform(0.8, 1.2))


@dataclass(frozen=True)
class Kind:
    name: str
    cause: Callable[[Blow], None]
    aims: list[Aim]
    destroys: bool = False  # so it waits until repair has finished
    stops_site: bool = False  # for 5 s or more, so the site is then left alone for as long
    catalog: Literal["etcd", "embedded"] | None = None  # the only one with which it makes sense
    needs_processes: bool = False  # real ones: it runs a command, or relies on a preloaded library
    needs_isolation: bool = False
    needs_another_lake: bool = False
    mild: bool = False  # Its victims can still be read from, however many they are.

    def is_outage(self, aim: Aim) -> bool:
        too_many = None in aim.values() or aim.get("catalog") == 2 or "site" in aim
        return self.stops_site or (too_many and not self.mild)
