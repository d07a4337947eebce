"""Kills an import's workers, nodes and gateways, repeats it, and exports the result the same way.

PYTHONPATH=. python journal/breaking-format-7/importing.py FOLDER SEED
"""

import gzip
import json
import random
import shutil
import subprocess
import sys
import time
from pathlib import Path

import numpy as np
import xarray

from cubelake.grib import decode
from cubelake.local import LocalCluster
from tests.lake import PARAMS, Simulation

folder, dice = Path(sys.argv[1]), random.Random(int(sys.argv[2]))
RUN, DAYS, source = Simulation(nside=64), range(900), folder / "source"
source.mkdir(parents=True)
fields = {(day, param): RUN.field(day, param) for day in DAYS for param in PARAMS}
for first in range(0, len(DAYS), 30):  # Each step spans two files, but in the compressed ones.
    month = range(first, first + 30)
    if first % 300 == 60:
        packed = gzip.compress(b"".join(fields[day, one] for day in month for one in PARAMS), 1)
        (source / f"{first}.grib.gz").write_bytes(packed)
        continue
    for param in PARAMS:
        (source / f"{param}-{first}.grib").write_bytes(b"".join(fields[d, param] for d in month))


def begin(*arguments):
    command = [sys.executable, "-m", "cubelake", *map(str, arguments)]
    return subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True)


def under_faults(jobs, progress):
    """Strikes once the jobs have done something more. Returns their statuses and outputs."""
    before, give_up = progress(), time.monotonic() + 60
    while progress() == before and time.monotonic() < give_up:
        if all(job.poll() is not None for job in jobs):
            break
        time.sleep(0.02)
    role = dice.choice(["node", "gateway", "catalog"])
    victims = dice.sample(cluster.names(role=role), 2 if role == "node" else 1)
    cluster.kill(*victims)
    time.sleep(dice.uniform(0, 0.3))
    for job in jobs:
        if dice.random() < 0.85:
            job.kill()
    cluster.start(*victims)
    ends = [(job.communicate(), job.returncode) for job in jobs]
    print("killed", victims, [(code, said[1][-150:]) for said, code in ends], flush=True)


def held():
    got = lake.download(RUN.request(DAYS), partial=True).messages() if count() else []
    keys = {key for key, field in fields.items() if field in set_of(got)}
    assert len(keys) == len(got), "a field that was not sent"
    assert all((day, param) in keys for day, _ in keys for param in PARAMS), "half a step"
    return len(keys)


def set_of(messages, kept={}):  # noqa: B006
    if kept.get("of") is not messages:
        kept.update(of=messages, found=set(messages))
    return kept["found"]


def count():
    return sum(one.fields for one in lake.simulations().simulations)


with LocalCluster(folder / "lake") as cluster:
    cluster.up(sites=["kestrel"], nodes=6, gateways=2, catalog="etcd", settings={"seal_after": 1.0})
    lake, command = cluster.connect(), ["import", cluster.folder, source, "--json"]
    for _ in range(6):
        workers = dice.choice([1, 2, 3])
        jobs = [begin(*command, "--worker", f"{n + 1}/{workers}") for n in range(workers)]
        under_faults(jobs, count)
        print(held(), "fields", flush=True)
    said, _ = (last := begin(*command)).communicate()
    print(json.loads(said))
    assert not last.returncode and held() == len(fields)
    heard = [event.key["date"] for event in lake.subscribe({"expver": "0001"}, timeout=3)]
    assert sorted(heard) == RUN.request(DAYS)["date"], "a step is not told just once"
    out = folder / "out.zarr"
    command = ["export", cluster.folder, out, "expver=0001"]
    for _ in range(5):
        under_faults([begin(*command)], lambda: len(list(out.rglob("*.*"))))
        print(len(list(out.rglob("*.*"))), "files; opens:", (out / ".zmetadata").exists())
        if (out / ".zmetadata").exists():
            break
    else:
        said = (last := begin(*command)).communicate()
        assert not last.returncode, said
    for param in PARAMS:
        expected = np.stack([decode(fields[day, param]) for day in DAYS])
        assert xarray.open_zarr(out, chunks=None)[param].values.tobytes() == expected.tobytes()
shutil.rmtree(folder)
print("0 failures")
