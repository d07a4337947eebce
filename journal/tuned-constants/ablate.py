"""Times a lake with one constant switched off, in turns with a lake that has it.

python journal/tuned-constants/ablate.py [ROW]...
"""

import importlib
import itertools
import random
import shutil
import sys
import tempfile
import time
from datetime import datetime, timedelta
from pathlib import Path

import numpy as np

import cubelake
from cubelake.grib.synthetic import climate_field
from cubelake.local import LocalCluster

POINT = {"type": "timeseries", "points": [[48.9, 2.3]]}
BOX = {"type": "boundingbox", "points": [[30, -10], [60, 30]]}
ASKED = {"expver": "0001", "param": "2t", "date": "all", "time": "all"}
SECONDS, NEVER = 40, 10**12
fresh = itertools.count(2)


def fields(count, nside=8, **keys):
    days = (datetime(1990, 1, 1) + timedelta(days=day) for day in range(count))
    return [climate_field("icon", "2t", day, nside=nside, keys=keys) for day in days]


SMALL = fields(2000, expver="0001")


def small_fields(lake):
    lake.ingest(SMALL, set={"case": f"c{next(fresh)}"})


def small_steps(lake):
    case = {"case": f"c{next(fresh)}"}
    for one in SMALL[:4]:
        lake.ingest(one, set=case)


def new_variables(lake, messages):
    lake.ingest(messages)


new_variables.prepare = lambda: [
    fields(1, 64, expver=f"{next(fresh) % 9000 + 1000}")[0] for _ in range(24)
]


def points(lake):
    for _ in range(4):
        dates = f"{datetime(1990, 1, 1) + timedelta(next(fresh) % 900):%Y%m%d}/to/19941231"
        lake.extract(ASKED | {"date": dates}, feature=POINT).series()


def many_series(lake):
    lake.extract(ASKED | {"expver": "0002", "realization": "all"}, feature=POINT).series()


def members(lake):
    for site, days in ("kestrel", SMALL[:100]), ("orca", SMALL[100:200]):
        for member in range(1, 101):
            lake.ingest(days, site, set={"expver": "0002", "realization": member})


many_series.load = members


def monthly(lake):
    for _ in range(2):
        lake.extract(ASKED, feature=BOX, reduce="monthly-mean", partial=True).series()


def sealing(lake):
    for _ in range(20):
        lake.ingest(SMALL[:40], set={"expver": f"{next(fresh) % 9000 + 1000}"})
    lake.seal()


# Each constant, the value that switches it off, and the work that it is meant to speed up.
TRIALS = [
    ("client.net.exchange:JOIN_BELOW", 0, small_steps),
    ("client.read.assembly:HAND_OVER_FROM", 0, points),
    ("client.results.ledger:JOIN_FROM", 0, points),
    ("catalog.state.spans:FEW", 0, points),
    ("catalog.state.stream:SHORT_TRACK", 0, points),
    ("gateway.reading.planning.cuts:MANY_STREAMS", 0, points),
    ("reductions.aggregator:LOOP_FROM", 0, monthly),
    ("gateway.writing.upload:MANY_PARTS", NEVER, small_fields),
    ("gateway.writing.upload:GROUP_BYTES", NEVER, new_variables),
    ("gateway.upkeep.worklist:BURST", 0, sealing),
    ("gateway.upkeep.sealing.sealer:LOOK_GAP", NEVER, sealing),
    ("catalog.state.spans:FEW", 0, small_steps),
    ("catalog.state.spans:FEW", 0, many_series),
    ("client.results.ledger:JOIN_FROM", 0, many_series),
    ("catalog.state.stream:SHORT_TRACK", 0, many_series),
    ("gateway.reading.planning.cuts:MANY_STREAMS", 0, many_series),
]


def trial(constant, off, work, scratch):
    module, name = constant.split(":")
    shutil.copytree(Path(cubelake.__file__).parent, scratch / "src/cubelake")
    with (scratch / f"src/cubelake/{module.replace('.', '/')}.py").open("a") as source:
        source.write(f"\n{name} = {off}\n")
    here = importlib.import_module(f"cubelake.{module}")
    usual = getattr(here, name)
    with LocalCluster(scratch / "on") as with_it, LocalCluster(scratch / "off") as without:
        sides = [(with_it, usual, {}), (without, off, {"PYTHONPATH": str(scratch / "src")})]
        lakes, timings = [], [[], []]
        for cluster, _, env in sides:
            cluster.configure(sites=["kestrel", "orca"], nodes=3, gateways=1)
            cluster.start(*cluster.names(), env=env)
            lakes.append(lake := cluster.connect())
            lake.ingest(SMALL[:1000], "kestrel")
            lake.ingest(SMALL[1000:], "orca")
            getattr(work, "load", bool)(lake)
            lake.seal()
        end = time.monotonic() + SECONDS
        while time.monotonic() < end:
            for side in random.sample(range(2), 2):
                setattr(here, name, sides[side][1])
                given = [work.prepare()] if hasattr(work, "prepare") else []
                began = time.perf_counter()
                work(lakes[side], *given)
                timings[side].append(time.perf_counter() - began)
    setattr(here, name, usual)
    on, off = (1e3 * np.array(own[1:]) for own in timings)
    # The median change within a pair, and the range that holds it in 95% of resamplings.
    changes = 100 * (off / on - 1)
    medians = np.median(np.random.default_rng(0).choice(changes, (1000, len(changes))), axis=1)
    low, high = np.percentile(medians, [2.5, 97.5])
    change = f"{np.median(changes):+.1f} ({low:+.1f} to {high:+.1f})"
    print(
        f"| `{name}` | {work.__name__} | {len(on)} | {np.median(on):.0f} | {change} |", flush=True
    )


for row in sys.argv[1:] or range(len(TRIALS)):
    with tempfile.TemporaryDirectory() as folder:
        trial(*TRIALS[int(row)], Path(folder))
