"""The mix on a site of model hard disks, with and without turned stripes. Run it with PYTHONPATH=.

Only the disks take time. Each also moves 55 MB/s for ingest and sealing, in transfers of 4 MB.
"""

import random

from checks.simulation.machine.scheduler import Process, Thread, current, wait_until, world
from cubelake.scheduling.disk_queue import UPKEEP, DiskQueue
from tests.scheduling.spindles import Spindles

SERIES, STRIPES = 4, 7  # a site's third of a request
CLASSES = {"point": (90, 1, 1), "small": (9, 4, 8), "full": (1, 12, 40)}  # share, reads, chunks


def trial(nodes, spindles, every):
    dice, process = random.Random(1), Process("site")
    disks, waits = [Spindles(spindles) for _ in range(nodes)], {kind: [] for kind in CLASSES}

    def ask(name, kind):
        (_, reads, chunks), began, shard, calls = CLASSES[kind], world.now, dice.randrange(10), {}
        for home in (dice.sample(disks, 13) for _ in range(SERIES)):
            for stripe in range(STRIPES):
                disk = home[(shard + stripe // every) % 13]
                calls[disk] = calls.get(disk, 0) + reads
        how = 65536 * chunks // reads, kind == "point"
        for thread in [
            Thread(process, lambda disk=disk, count=count: disk.read(name, count, *how))
            for disk, count in calls.items()
        ]:
            wait_until(lambda thread=thread: thread.finished, thread.joiners, None)
        waits[kind].append((world.now - began, len(calls)))

    def write(disk):
        while True:
            current().sleep(max(0, 40 / 55 - disk.read(UPKEEP, 10, 4 << 20)))

    def main():
        for disk in disks:
            disk.queue = DiskQueue()
            Thread(process, lambda disk=disk: (current().sleep(dice.random()), write(disk)))
        for number in range(6000):
            current().sleep(dice.expovariate(50_000 / 3600))
            (kind,) = dice.choices(list(CLASSES), [share for share, *_ in CLASSES.values()])
            Thread(process, lambda number=number, kind=kind: ask(str(number), kind))
        process.kill()

    Spindles().run(main)
    calls = sum(count for _, count in waits["point"]) / len(waits["point"])
    p99 = [f"{sorted(own)[len(own) * 99 // 100][0]:.2f}" for own in waits.values()]
    print(nodes, spindles, f"turned every {every}:", f"{calls:.1f} calls", *p99)


for nodes, spindles in ((14, 1), (100, 1), (100, 12)):
    for every in (64, 4, 2, 1):
        trial(nodes, spindles, every)
