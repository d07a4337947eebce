"""How long a large site takes to serve again, after a power cut that some of it does not survive.

One machine, with a holder of the log and a member of etcd, and three further disks stay away.
Disks are folders and a kill loses no write, so this times the start, and not durability.
"""

import argparse
import random
import subprocess
import sys
import tempfile
import time
from datetime import datetime, timedelta
from pathlib import Path

from cubelake import CubelakeError
from cubelake.config import save_config
from cubelake.grib.synthetic import climate_field
from cubelake.local import LocalCluster

SITE, SEALED, OPEN = "orca", 256, 44


def field(day: int) -> bytes:
    return climate_field("icon", "2t", datetime(2020, 1, 1) + timedelta(day), nside=16)


def fill(cluster: LocalCluster, machines: int, disks: int) -> None:
    shape = {"sites": [SITE], "gateways": 2, "nodes": machines, "disks": disks, "catalog": "etcd"}
    config = cluster.configure(**shape).config
    for number, node in enumerate(config.sites[SITE].nodes):
        node.domain = f"machine-{number}"
    config.sites[SITE].log = [node.name for node in config.sites[SITE].nodes[:5]]
    save_config(config, cluster.config_path)
    with cluster.up(timeout=900).connect() as lake:
        lake.ingest(map(field, range(SEALED)))
        lake.seal()
        for day in range(SEALED, SEALED + OPEN):
            lake.ingest(field(day))


def cut_power(cluster: LocalCluster, seed: int) -> None:
    """Returns once the machines that survive have started, and a gateway says that it waits."""
    site, dice = cluster.config.sites[SITE], random.Random(seed)
    cluster.kill(*cluster.names())
    for node in dice.sample(site.nodes[5:], 3):
        path = Path(dice.choice(node.all_disks()).data)
        path.rename(f"{path}-lost")
    dead = site.nodes[0].name, site.members[0].name
    cluster.start(*(name for name in cluster.names() if name not in dead), wait=False)
    ask = [sys.executable, "-m", "cubelake", "site", "resume", cluster.folder, SITE]
    while subprocess.run(ask, input=b"yes\n", capture_output=True).stdout.count(b"\n  ") != 5:
        time.sleep(1)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--machines", type=int, default=60)
    parser.add_argument("--disks", type=int, default=12)
    parser.add_argument("--seed", type=int, default=1)
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as folder, LocalCluster(folder) as cluster:
        fill(cluster, options.machines, options.disks)
        cut = time.monotonic()
        cut_power(cluster, options.seed)
        began = time.monotonic()
        resume = [sys.executable, "-m", "cubelake", "site", "resume", folder, SITE, "--yes"]
        subprocess.run(resume, check=True)
        resumed, refusals = time.monotonic(), 0
        while True:
            try:
                lake = cluster.connect()
                found = lake.download({"param": "2t", "date": "all"})
                break
            except CubelakeError:
                refusals += 1
                time.sleep(0.5)
        read = time.monotonic()
        assert found == b"".join(map(field, range(SEALED + OPEN)))
        checked = time.monotonic()
        lake.ingest(field(SEALED + OPEN))
        print(f"The survivors had started {began - cut:.1f} s after the cut.")
        print(f"The command took {resumed - began:.1f} s, and {refusals} reads failed after it.")
        print(f"A step was saved in {time.monotonic() - checked:.1f} s.")
        print(f"Every field was exact {read - began:.1f} s after the command began.")


if __name__ == "__main__":
    main()
