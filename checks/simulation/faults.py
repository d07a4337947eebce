"""The faults that only a simulated machine can have. The others are those of the promise check."""

import random

from checks.promises.faults.bays import DISK_FAULTS
from checks.promises.faults.blow import (
    DISK,
    GATEWAY,
    MACHINE,
    NODE,
    NODES,
    ONE_OF_EACH,
    SITE,
    TWO_DISKS,
    TWO_NODES,
    Blow,
    Kind,
)
from checks.promises.faults.flash import FLASH_FAULTS
from checks.promises.faults.kinds import LAST_FAULTS, LINK_FAULTS, SITE_FAULTS, full_disk
from checks.simulation.rig import SimulatedRig


def power_cut(blow: Blow) -> None:
    """Unsynced writes are dropped or torn, and no connection is closed."""
    assert isinstance(blow.rig, SimulatedRig)
    for name in blow.victims:
        blow.rig.servers.cut_power(name)
    blow.hold()
    blow.rig.start(*blow.victims)


SITE_FAULTS += [
    Kind("power-cut", power_cut, [NODE, GATEWAY, ONE_OF_EACH, TWO_NODES]),
    Kind("power-cut-machine", power_cut, [MACHINE]),
    Kind("power-cut-site", power_cut, [NODES, SITE]),
]
# Real nodes have one file system for all their disks, so only here can one alone be full.
DISK_FAULTS += [Kind("full-disk", full_disk, [DISK, TWO_DISKS], mild=True)]
KINDS = [kind.name for kind in SITE_FAULTS + LINK_FAULTS + LAST_FAULTS if kind.catalog != "etcd"]
DESTROYING = {kind.name for kind in SITE_FAULTS + FLASH_FAULTS if kind.destroys}
WRITING_TO_DISKS = DESTROYING | {"swap-disks", "power-cut", "power-cut-machine", "power-cut-site"}
# After these, a field's bytes may be on a disk without the record that names them.
STOPPING_WRITES = WRITING_TO_DISKS | {"restart", "full-disk", "fill-flash"}
STOPPING_WRITES |= {"kill", "kill-two-nodes", "kill-machine", "kill-site"}


def draw_kinds(dice: random.Random) -> list[str]:
    """With few kinds, one meets another often. With all, any can follow any.

    Faults inside sites are so frequent that they excuse nearly every refusal. So a quarter of the
    seeds have faults of links alone.
    """
    if count := dice.choice([0, 6, 12, len(KINDS)]):
        return dice.sample(KINDS, count)
    return [kind.name for kind in LINK_FAULTS]
