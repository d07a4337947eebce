"""How a run's lake is set up: which processes share a machine, and which timers they use."""

import random
from dataclasses import dataclass
from itertools import chain, count
from pathlib import Path
from typing import Any, Literal, Self, get_args

from checks.promises.record import Workload
from cubelake.config import LakeConfig

Machines = Literal["apart", "shared", "crowded"]
Timers = Literal["short", "unsealed", "default-brakes", "default"]
MACHINES, TIMERS = get_args(Machines), get_args(Timers)

SETTINGS = {
    "threads": 2,
    # Streams of the larger fields then have several lanes, and several volumes in each.
    "volume_bytes": 2 << 20,
    "lane_step_bytes": 128 << 10,
}
# So that repair, scrubbing and clean-up all happen many times in a run.
SHORT_TIMERS = {
    "heartbeat": 0.25,
    "silence": 2.0,
    "site_deadline": 4.0,
    "request_deadline": 30.0,
    "abandon_after": 15.0,
    "scrub_pause": 2.0,
    "scrub_rate": 200e6,
    "seal_after": 2.0,
}
# By default these three hold repair and clean-up back. Without them, only the rule for deleting
# protects the data.
NO_BRAKES = {"repair_after": 4.0, "keep_aside": 5.0, "cleanup_share": 1.0}
# Two sites keep every field. The third trims its copies as steps grow old.
CACHED = {"cached_copies": [{"site": "kestrel"}, {"site": "orca"}, {"newest": 8}]}
# Lower seeds play one disk, no cache and the plain workload, since the tests have pinned them.
VARIED_FROM = 100
FLASH_FROM = 10_000_000  # The journal names seeds below this, which must stay as they were.
POPULAR_FROM = 20_000_000  # likewise


@dataclass(frozen=True)
class Setup:
    machines: Machines = "apart"
    timers: Timers = "short"
    disks: int = 1  # of each node. With more, each node is a machine.
    cached: bool = False  # whether sites keep cached copies of the fields that they seal
    workload: Workload = "plain"
    flash: bool = False  # whether the last disk of each node is flash
    popular: bool = False  # whether so many analysts read each series that it gets second copies

    @classmethod
    def draw(
        cls,
        seed: int,
        machines: Machines | None,
        timers: Timers | None,
        disks: int | None = None,
        *,
        cached: bool = False,
        mirrored: bool = False,
        flash: bool = False,
        popular: bool = False,
        has_all_faults: bool = True,
        is_simulated: bool = False,
    ) -> Self:
        """The seed chooses whatever is None.

        It chooses disks, cached copies, mirrors, flash and a crowd only if none of them is given,
        nor machines or faults, which they could rule out.
        """
        is_given = machines or disks or cached or mirrored or flash or popular
        if seed >= VARIED_FROM and has_all_faults and not is_given:
            dice = random.Random(f"{seed}/variety")
            disks, mirrored = dice.choice([1, 1, 1, 2]), dice.random() < 1 / 4
            # The census has no room for cached copies of large fields, which real plain runs have.
            cached = dice.random() < 1 / 3 and (mirrored or is_simulated)
            flash = seed >= FLASH_FROM and dice.random() < 1 / 3
            disks += flash
            popular = seed >= POPULAR_FROM and not mirrored and dice.random() < 1 / 2
        disks = max(disks or 1, 1 + flash)
        dice = random.Random(f"{seed}/setup")
        shares = dice.choice([False, True])
        (drawn_timers,) = dice.choices(TIMERS, weights=[4, 1, 3, 2])
        drawn_machines: Machines = dice.choice(MACHINES[1:]) if shares else "apart"
        machines = "apart" if disks > 1 else machines or drawn_machines
        workload: Workload = "mirrored" if mirrored else "plain"
        return cls(machines, timers or drawn_timers, disks, cached, workload, flash, popular)

    def settings(self) -> dict[str, Any]:
        changes: dict[Timers, dict[str, Any]] = {
            "short": SHORT_TIMERS | NO_BRAKES,
            "unsealed": SHORT_TIMERS | NO_BRAKES | {"sealing": False},  # Copies then meet faults.
            "default-brakes": SHORT_TIMERS,
            "default": {},
        }
        return SETTINGS | changes[self.timers] | (CACHED if self.cached else {})

    def __str__(self) -> str:
        layout = f"--disks {self.disks}" if self.disks > 1 else f"--machines {self.machines}"
        flags = " --cached" * self.cached + " --mirrored" * (self.workload == "mirrored")
        flags += " --flash" * self.flash + " --popular" * self.popular
        return f"{layout} --timers {self.timers}{flags}"


def gather_disks(config: LakeConfig) -> None:
    """Puts the disks of each new node in one folder, which a fault can strike as a whole."""
    for node in (node for site in config.sites.values() for node in site.nodes):
        for number, disk in enumerate(node.disks, start=1):
            if (folder := Path(disk.data)).name == disk.name:
                folder.with_name(node.name).mkdir(exist_ok=True)
                disk.data = str(folder.rename(folder.with_name(node.name) / f"disk-{number}"))


def folder_of(config: LakeConfig, name: str) -> Path:
    """Of a process, with all its disks, or of one such disk."""
    for _, node, disk in config.disks():
        if node.disks and name in (node.name, disk.name):
            return Path(disk.data) if name == disk.name else Path(disk.data).parent
    return Path(config.locate(name).section.data)


def share_machines(config: LakeConfig, machines: Machines) -> None:
    """Gives each process the address of its machine, as `federation init` would.

    The first machine has the gateways, two nodes and the embedded catalog or an etcd member.
    A fifth node shares the second machine, or the first if they are "crowded".
    """
    fifth = 1 if machines == "crowded" else 2
    for site in config.sites.values():
        for node, machine in zip(site.nodes, chain([1, 1, 2, 3, fifth], count(4)), strict=False):
            node.host = node.domain = f"127.0.0.{machine}"
        for machine, member in enumerate(site.members, start=1):
            member.host = f"127.0.0.{machine}"
