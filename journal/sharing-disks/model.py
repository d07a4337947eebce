"""Points beside a reader of whole fields, on model disks. Run it with PYTHONPATH=."""

from cubelake.scheduling import disk_queue
from tests.scheduling.spindles import Spindles

DEVICES = {
    "one disk": (1, 1 / 150, 200e6),
    "twelve": (12, 1 / 150, 200e6),
    "flash": (32, 1e-4, 1e8),
}

for depth in (None, 0.02, 0.03, 0.04, 0.08):
    disk_queue.DEPTH_SECONDS = depth or 1
    for name, (count, seek, rate) in DEVICES.items():
        disk = Spindles(count, seek, rate, queued=bool(depth))

        def main(disk=disk, name=name):
            disk.keep_reading("greedy")
            alone = disk.shares(2 if name == "flash" else 30)["greedy"]
            return alone, disk.points(100 if name == "flash" else 300)

        alone, waits = disk.run(main)
        share = alone * (seek + 65536 / rate) / count
        print(
            depth,
            name,
            f"{share:.0%} used;",
            *(f"{waits[len(waits) * n // 100]:.3f}" for n in (50, 99)),
        )
