"""The mix on 28 modelled hard disks, each with the load of one of the full site's 700.

That is ingest, seals, merges of 1,024 steps, expiry, scrubbing and requests, and then a repair too.
Fields are small, and the disks charge for each byte of ingest and upkeep as for many.
Only the time after expiry has begun counts. It takes 25 minutes, four cores and 6 GB of disk.
"""

import json
import os
import shutil
import subprocess
import sys
import time
from collections import Counter
from pathlib import Path

import click

from benchmarks import true_size
from benchmarks.placement.on_hard_disks import bench, lake_of
from cubelake.bench.driving import page_cache
from cubelake.bench.driving.crew import sleep_until
from cubelake.bench.layout import true_size_settings
from cubelake.host.files import write_whole
from cubelake.local import LocalCluster

MACHINES, DISKS, SHARE = 14, 2, 28 / 700
RATE, SCRUB_RATE, REPAIR_RATE = 4e9 * SHARE, 9.7e6, 4e6  # bytes a second: of all, and of each disk
NSIDE, ARCHIVE_NSIDE, SCALE, DEEP_STEPS = 128, 32, 64, 1024


def seconds_spent(cluster: LocalCluster) -> dict[str, Counter[str]]:
    files = cluster.folder.glob("other-work.*.json")
    return {file.name: Counter(json.loads(file.read_text())) for file in files}


def measure(cluster: LocalCluster, title: str, seconds: float, running: int) -> None:
    print(f"== {title}", flush=True)
    before, began = seconds_spent(cluster), time.time()
    options = "--rate", 500_000 * SHARE, "--seconds", seconds, "--identities", 80
    try:
        bench(cluster, "mix", *options, "--running", running, "--lead-in", 0)
    except subprocess.CalledProcessError:
        print("Some requests were missed.")
    spent = [own - before[disk] for disk, own in seconds_spent(cluster).items() if disk in before]
    took = time.time() - began
    means = (f"{kind} {n / len(spent) / took:.0%}" for kind, n in sum(spent, Counter()).items())
    busiest = max(own.total() for own in spent) / took
    print(f"The disks' time: {', '.join(means)}. The busiest: {busiest:.0%}", flush=True)


def python(*arguments: object) -> "subprocess.Popen[bytes]":
    return subprocess.Popen([sys.executable, *map(str, arguments)])


@click.command(help=__doc__, context_settings={"show_default": True})
@click.option("--writers", default=8)
@click.option("--seconds", default=150.0, help="Of each mix.")
def main(writers: int, seconds: float) -> None:
    os.environ["HARD_DISKS_SCALE"] = str(SCALE)
    settings = true_size_settings(12 * ARCHIVE_NSIDE**2) | {"abandon_after": 40, "scrub_pause": 1}
    settings |= {"scrub_rate": SCRUB_RATE / SCALE, "repair_rate": REPAIR_RATE / SCALE}
    with lake_of(["orca"], MACHINES, DISKS, settings | {"repair_after": 10}) as cluster:
        folder = cluster.folder
        bench(cluster, "load", "--nside", ARCHIVE_NSIDE, "--years", 10, "--processes", 3)
        bench(cluster, "once", "--runs", 1)  # which writes the running simulation's first steps
        size = true_size.make_files(folder / "fields", NSIDE, 3)[0].stat().st_size
        window = 1.1 * DEEP_STEPS * writers * size * SCALE / RATE
        write_whole(Path(os.environ["HARD_DISKS"]), b"0")
        span = "--start-at", (start := time.time() + 8), "--seconds", window + 3 * (seconds + 25)
        shape = "--nside", NSIDE, "--keep", folder / "fields", "--run-steps", DEEP_STEPS
        load = "--writers", writers, "--rate", RATE / SCALE / 1e6, "--window", window
        with (
            python(true_size.__file__, folder, *span, *shape, *load, "--reads", 0.1) as writing,
            python(
                "-m",
                "benchmarks.machines",
                "watch",
                folder,
                *span,
                "--every=60",
                f"--scale={SCALE}",
            ),
        ):
            sleep_until(start + window)
            measure(cluster, "Finished simulations", seconds, running=0)
            measure(cluster, "Every request follows a running simulation", seconds, running=1)
            status = cluster.connect().status()
            names = {disk["name"] for disk in status["nodes"]}
            folders = [cluster.data(name) for name in names]
            shutil.rmtree(cluster.data(max(names.difference(status["catalog"]["log_holders"]))))
            with page_cache.kept_cold(folders):  # The mix does not, once a folder is missing.
                measure(cluster, "While a disk is rebuilt", seconds, running=0)
        sys.exit(writing.returncode)


if __name__ == "__main__":
    main()
