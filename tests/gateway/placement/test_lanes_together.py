"""A run's open volumes lie on few machines, but crowd neither a disk nor a machine."""

import random
from collections import Counter

from cubelake.placement import DiskHealth, SiteHealth
from cubelake.placement.replica_sets import Policy, choose_disks

DISKS = {
    f"{m}/{d}": DiskHealth(
        f"{m}/{d}", str(m), up=True, writable=True, free=1 << 40, room=0.5, node=str(m)
    )
    for m in range(20)
    for d in range(12)
}


def place(runs, lanes):
    """Returns each run's disks, and the volumes on each disk."""
    policy, health, dice = Policy("orca", 3, 2, 1 << 30), SiteHealth(DISKS), random.Random(1)
    placed, writing = [[] for _ in range(runs)], Counter()
    for _ in range(lanes):
        for own in placed:
            disks = choose_disks(policy, health, writing, 1, None, dice.random, set(own))
            assert len(machines(disks)) == 3
            own += disks
            writing.update(disks)
    return placed, writing


def machines(disks):
    return Counter(DISKS[name].node for name in disks)


def test_eight_lanes_lie_on_three_machines_and_24_disks():
    [own], writing = place(1, 8)
    assert (len(machines(own)), len(writing)) == (3, 24)


def test_many_lanes_crowd_no_disk_or_machine():
    _, writing = place(5, 64)  # four volumes for each disk, and 48 for each machine
    assert max(writing.values()) <= 5
    assert max(machines(writing.elements()).values()) <= 57
