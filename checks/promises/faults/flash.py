"""The faults of a run whose nodes each have a flash disk. They strike the site's whole tier.

The judge knows none of their names, so none excuses a step that is refused for lack of room.
"""

from dataclasses import replace

from checks.promises.faults import bays
from checks.promises.faults.blow import FLASH, Blow, Kind, NoRecovery
from checks.promises.faults.disasters import await_site
from checks.promises.health import await_no_complaint, site_status


def fill_flash(blow: Blow) -> None:
    """Each disk is left no room, or so little that its stripes must leave."""
    disks, times = site_status(blow.clients.lakes[blow.site]).nodes, blow.dice.choice([1, 2, 4])
    used = {disk.name: disk.used_bytes for disk in disks}
    for name in blow.victims:
        _set_capacity(blow, name, times * used[name] + 1)
    blow.hold()
    for name in blow.victims:
        _set_capacity(blow, name, None)


def _set_capacity(blow: Blow, disk: str, capacity: int | None) -> None:
    blow.rig.cluster.stop(node := blow.rig.node_of(disk))
    blow.rig.set_disk_capacity(disk, capacity)
    blow.rig.start(node)
    blow.rig.reload(blow.site)
    await_site(blow, repaired=False)


def drain_flash(blow: Blow) -> None:
    """Once the lake calls the tier empty, and has moved its log away, all of it is wiped."""
    with blow.rig.cluster.connect(blow.site) as lake:

        def is_in_use() -> str | None:
            status = site_status(lake)
            used = {disk.name for disk in status.nodes if disk.volumes}
            left = used.union(status.catalog.log_holders).intersection(blow.victims)
            return f"{sorted(left)} are draining, and still in use" if left else None

        for name in blow.victims:
            lake.drain(name)
        if complaint := await_no_complaint(is_in_use):
            raise NoRecovery(complaint)
        await_site(blow, repaired=True)
        bays.empty_disk(blow)
        for name in blow.victims:
            lake.drain(name, drain=False)


def lose_flash(blow: Blow) -> None:
    """Two disks at a time, which is the most that a site is promised to outlive."""
    for first in range(0, len(blow.victims), 2):
        bays.empty_disk(replace(blow, victims=blow.victims[first : first + 2]))
        await_site(blow, repaired=True)


def pull_flash(blow: Blow) -> None:
    """All of it at once, and unharmed."""
    with bays.pulled_out(blow):
        blow.hold()


FLASH_FAULTS = [
    Kind("pull-flash", pull_flash, [FLASH]),
    Kind("fill-flash", fill_flash, [FLASH], mild=True),
    Kind("drain-flash", drain_flash, [FLASH], destroys=True, mild=True),
    Kind("lose-flash", lose_flash, [FLASH], destroys=True, mild=True),
]
FLASH_KINDS = [kind.name for kind in FLASH_FAULTS]
