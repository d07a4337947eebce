"""What the hard disks read while an analyst downloads a deep stripe's fields in order.

Run it with `unshare -m env PYTHONPATH=. python`. It tries without flash's copies, and then with.
"""

import os
import tempfile
import time
from pathlib import Path

import numpy as np

from benchmarks.timed_disks.disks import OPERATION, Disks
from benchmarks.true_size import FIRST_DAY, make_files
from cubelake.bench.driving import page_cache
from cubelake.bench.layout import true_size_settings
from cubelake.config import save_config
from cubelake.local import LocalCluster

NSIDE, STEPS, NODES = 256, 1024, 6
os.environ["PYTHONPATH"] = str(Path("benchmarks/timed_disks/tracer").resolve())


def message(day):
    date = (np.datetime64(FIRST_DAY, "D") + day).item()
    field = bytearray(fields[day % len(fields)])
    field[28:32] = date.year.to_bytes(2) + bytes([date.month, date.day])
    return bytes(field)


def download(first):
    dates = [str(np.datetime64(FIRST_DAY, "D") + day) for day in range(first, first + 32)]
    got = lake.download({"param": "t", "date": dates}).messages()
    assert sorted(map(bytes, got)) == sorted(map(message, range(first, first + 32)))


with tempfile.TemporaryDirectory() as top, (disks := Disks(Path(top), NODES, NODES)).mounted():
    (disks.top / "late").touch()
    os.environ.update(TIMED_DISKS_TOP=top, TIMED_DISKS_HARD=str(NODES), TIMED_DISKS_SCALE="0")
    fields = [path.read_bytes() for path in make_files(disks.top / "fields", NSIDE, 16)]
    settings = true_size_settings(12 * NSIDE**2) | {"scrub_rate": 1}
    with LocalCluster(disks.top / "lake") as cluster:
        config = cluster.configure(sites=["orca"], gateways=1, nodes=NODES, flash_disks=1).config
        for at, node in enumerate(config.sites["orca"].nodes):
            for disk, number in zip(node.disks, (at, NODES + at), strict=True):
                disk.data = str(disks.folder(number) / "data")
                os.mkdir(disk.data)
        save_config(config, cluster.config_path)
        lake = cluster.up(settings=settings).connect()
        lake.ingest(b"".join(map(message, range(STEPS))))
        lake.seal()
        for share, layers in (0, 8), (0.05, 32):
            cluster.down()
            lake = cluster.up(settings={"cached_share": share}).connect()
            hard = [disks.folder(number) for number in range(NODES)]
            with disks.timed(), page_cache.kept_cold(hard):
                began = time.monotonic()
                for layer in range(layers):
                    download(32 * layer)
                took = time.monotonic() - began
            log = np.fromfile(disks.top / "log", OPERATION)
            log = log[(log["began"] > began) & (log["disk"] < NODES) & (log["kind"] == b"R")]
            size, busy = 32 * layers * len(fields[0]), (log["ended"] - log["began"]).sum()
            read, a_gb = log["size"].sum() / size, busy / size * 1e9
            print(f"{share=}: {read:.1f} times read, {a_gb:.1f} disk seconds a GB, {took:.0f} s")
