"""One of 14 held disks under the trial's load, on virtual time. Prints p50 and p99 of requests."""

import itertools

import numpy as np

from checks.simulation.machine.scheduler import Thread, current, world
from cubelake.scheduling import disk_queue as q
from tests.scheduling.spindles import HeldDisk


def trial(charge, seconds=600, rate=150, transfers=13):
    disk = HeldDisk(rate)
    dice = disk._dice
    waits = {"point": [], "basin": []}
    names = itertools.count()

    def every(rate, work):
        def loop():
            while True:
                current().sleep(dice.expovariate(rate))
                Thread(disk._process, work)

        Thread(disk._process, loop)

    def transfer(name):
        q.disk_user.set(q.DiskUser(disk.queue, name))
        with q.take_turn(1, 4 << 20):
            current().sleep(
                max(disk._give(0) for _ in range(dice.choice([1, 1, 2, 4]))) - world.now
            )

    def sync():
        q.disk_user.set(q.DiskUser(disk.queue, q.INGEST))
        if charge:
            q.pace_sync()
        for _ in range(3):
            current().sleep(disk._give(0) - world.now)

    def main():
        every(
            12.5,
            lambda: waits["point"].append(
                disk.read(str(next(names)), dice.choice([1, 2, 3, 4]), quick=True)
            ),
        )
        every(1.4, lambda: waits["basin"].append(disk.read(str(next(names)), 10, size=130_000)))
        every(transfers / 2, lambda: transfer(q.UPKEEP))
        every(transfers / 2, lambda: transfer(q.INGEST))
        every(3, sync)
        every(8, lambda: disk.read(q.UPKEEP, 1))
        current().sleep(seconds)

    disk.run(main)
    # A request waits for the slowest of 13 disks.
    rng = np.random.default_rng(1)
    return {
        k: np.percentile(rng.choice(v, (20000, 13)).max(axis=1), [50, 99]).round(3).tolist()
        for k, v in waits.items()
    }


print("without the setting", trial(False, rate=None))
for q.PACED_SHARE in 0.9, 1.0:
    print(q.PACED_SHARE, "syncs free", trial(False), "syncs paced", trial(True))
