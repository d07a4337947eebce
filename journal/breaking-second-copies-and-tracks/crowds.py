"""Analysts read points, basins and statistics of changing runs, while copies and processes fail.

    PYTHONPATH=. python journal/breaking-second-copies-and-tracks/crowds.py FOLDER SEED SECONDS

Each run has one writer, who saves, corrects, withdraws and reinstates steps. An answer must be
what ecCodes gives for one of the run's states between the call's start and its end.
"""

import contextlib
import math
import random
import shutil
import sys
import threading
import time
import traceback
from collections import Counter
from datetime import datetime, timedelta
from pathlib import Path

import eccodes
import numpy as np

import cubelake
from checks.promises.faults.disks import spoil
from cubelake.local import LocalCluster
from tests import gribs
from tests.lake import is_mended

folder, seed, seconds = Path(sys.argv[1]), int(sys.argv[2]), int(sys.argv[3])
dice, counts, failures, stop = random.Random(seed), Counter(), [], threading.Event()
SITES, PARAMS, DAYS = ["kestrel", "orca"], {"2t": 167, "msl": 151}, 400
BUSY = cubelake.Unavailable, cubelake.Overloaded
now, building, earlier_copies = "no fault", threading.Lock(), {}


def when(day):
    return datetime(1990, 1, 1) + timedelta(days=day)


def dates(first, end):
    return f"{when(first):%Y%m%d}/to/{when(end - 1):%Y%m%d}"


def through(site, url, token=None):
    lake = cluster.connect(site, timeouts=cubelake.Timeouts(retry=0))
    lake = lake.with_token(token) if token else lake
    lake._gateways.adopt({site: [url]})
    return lake


def everywhere(token=None):
    return [through(site, url, token) for site in SITES for url in cluster.config.urls()[site]]


class Run:
    """Its first half is at one site, and the rest at the other."""

    def __init__(self, number, grid):
        self.expver, self.rng = f"{number:04}", np.random.default_rng([seed, number])
        self.sites, self.hidden = SITES[:: 1 if number % 2 else -1], {}
        self.states = [[0.0, 0.0, {}]]  # when the change began and ended, and each day's values
        self.handle = eccodes.codes_new_from_message(gribs.message({"type": "an"}, grid=grid))
        eccodes.codes_set(self.handle, "Nside", 32)
        eccodes.codes_set(self.handle, "numberOfDataPoints", 12288)
        eccodes.codes_set_values(self.handle, self.rng.random(12288))
        self.lat = eccodes.codes_get_array(self.handle, "latitudes")
        self.lon = eccodes.codes_get_array(self.handle, "longitudes") % 360
        self.mask, self.length = self.rng.random(12288) < 0.3, 0

    def field(self, day, name):
        values = self.rng.normal(280, 10, 12288)
        values[self.mask & (name == "msl")] = 1e30
        handle = eccodes.codes_clone(self.handle)
        keys = {"expver": self.expver, "paramId": PARAMS[name], "missingValue": 1e30}
        keys |= {"bitsPerValue": 16 if name == "msl" else 24, "bitmapPresent": int(name == "msl")}
        for key, value in (keys | {"dataDate": int(f"{when(day):%Y%m%d}")}).items():
            eccodes.codes_set(handle, key, value)
        eccodes.codes_set_values(handle, values)
        message = eccodes.codes_get_message(handle)
        eccodes.codes_release(handle)
        handle = eccodes.codes_new_from_message(message)
        eccodes.codes_set(handle, "missingValue", 1e30)
        values = eccodes.codes_get_values(handle)
        eccodes.codes_release(handle)
        return message, np.where(values == 1e30, np.nan, values)

    def change(self, days, call):
        state = {day: own for day, own in (self.states[-1][2] | days).items() if own}
        self.states.append(entry := [time.monotonic(), math.inf, state])
        while True:
            with contextlib.suppress(*BUSY):
                call()
                break
            time.sleep(0.2)
        entry[1] = time.monotonic()

    def save(self, lake, days, **terms):
        with building:
            made = {day: {name: self.field(day, name) for name in PARAMS} for day in days}
        sent = [message for own in made.values() for message, _ in own.values()]
        values = {day: {name: one[1] for name, one in own.items()} for day, own in made.items()}
        site = self.sites[days[0] >= DAYS // 2]
        self.change(values, lambda: lake.ingest(sent, site, project="p", **terms))
        self.length = max(self.length, days[-1] + 1)

    def between(self, start, end):
        states = list(self.states)
        first = max(at for at, (_, ended, _) in enumerate(states) if ended <= start)
        return [state for began, _, state in states[first:] if began <= end]


def write(run):
    lake = cluster.connect()

    def once(dice):
        kind = dice.choice(["step", "step", "correct", "withdraw", "reinstate", "reinstate"])
        day = dice.choice([dice.randrange(1, run.length - 1), run.length - dice.randint(2, 4)])
        day = dice.choice([*run.hidden]) if kind == "reinstate" and run.hidden else day
        step = {"expver": run.expver, "date": f"{when(day):%Y%m%d}"}
        if kind == "step":
            run.save(lake, [run.length])
        elif (kind == "reinstate") != (day in run.hidden):
            return
        elif kind == "correct":
            run.save(lake, [day], replace=True)
        elif kind == "withdraw":
            run.hidden[day] = run.states[-1][2][day]
            run.change({day: None}, lambda: lake.withdraw(step, "a trial"))
        else:
            run.change({day: run.hidden.pop(day)}, lambda: lake.reinstate(step))
        counts[f"change: {kind}"] += 1
        stop.wait(dice.uniform(0, 1.5))

    return once


def fits(found, state, days, cells, reduce):
    days = [day for day in days if day in state]
    for one in found:
        index = cells if reduce else one.index
        expected = np.stack([state[day][one.name][index] for day in days])
        if reduce == "area-max":
            expected = np.fmax.reduce(expected, axis=1)[:, None]
        elif reduce:
            expected = np.stack([state[day][one.name][one.index] for day in days])
            expected = expected.max(axis=0)[None] if reduce == "overall-max" else expected
        if reduce != "area-max":
            assert sorted(one.index) == list(cells), "other cells"
        if not reduce and list(one.times) != [np.datetime64(when(day)) for day in days]:
            return False
        if not np.array_equal(one.values, expected, equal_nan=True):
            return False
    return True


def read(lake, dice, run, first, end, names, size, *, reduce=None, partial=False):
    if size:
        lat, lon = dice.uniform(-85, 88 - size), dice.uniform(1, 358 - size)
        feature = {"type": "boundingbox", "points": [[lat, lon], [lat + size, lon + size]]}
        inside = (lat < run.lat) & (run.lat < lat + size) & (lon < run.lon) & (run.lon < lon + size)
        cells = np.flatnonzero(inside)
    else:
        cells = [cell := dice.choice([77, dice.randrange(12288), dice.randrange(12288)])]
        feature = {"type": "timeseries", "points": [[run.lat[cell], run.lon[cell]]]}
    request = {"expver": run.expver, "param": names, "date": dates(first, end), "feature": feature}
    days, start = range(first, end), time.monotonic()
    try:
        result = lake.extract(request, partial, reduce=reduce)
    except (cubelake.Incomplete, cubelake.NotFound) as error:
        if any(set(days) - state.keys() for state in run.between(start, time.monotonic())):
            return "rightly refused"
        assert "unreachable" in str(error), error
        return f"unreachable in {now}"
    states, found = run.between(start, time.monotonic()), result.series()
    if result.partial and "unreachable" in str(result.missing):
        for one in found:
            got = [(at.astype("M8[s]").item() - when(0)).days for at in one.times]
            have = [state for state in states if set(got) <= state.keys()]
            assert not got or any(fits([one], state, got, cells, None) for state in have), request
        return f"partial and unreachable in {now}"
    assert sorted(one.name for one in found) == sorted(names), request
    states = [state for state in states if result.partial == bool(set(days) - state.keys())]
    assert any(fits(found, state, days, cells, reduce) for state in states), (request, reduce)
    return f"right: {reduce or 'values'}, {size} degrees" + ", partial" * result.partial


def analyse(lakes):
    def once(dice):
        run, size = dice.choice(runs), dice.choice([0, 0, 0, 20, 50, 120])
        first = dice.choice([0, dice.randrange(DAYS // 2), dice.randrange(run.length - 9)])
        end = dice.choice([run.length, dice.randint(first + 9, run.length)])
        names = dice.choice([["2t"], ["msl"], [*PARAMS], [*PARAMS]])
        reduce = dice.choice([None, None, None, "area-max", "overall-max"]) if size else None
        terms = {"reduce": reduce, "partial": not reduce and dice.random() < 0.4}
        counts[read(dice.choice(lakes), dice, run, first, end, names, size, **terms)] += 1

    return once


def crowd(lakes, *, is_outsider=False):
    """All ask one gateway for the latest steps, on the same beat."""

    def once(dice):
        time.sleep(0.1 - time.time() % 0.1)
        beat = int(time.time() / 5)
        lake, run = lakes[beat % len(lakes)], runs[beat % len(runs)]
        request = run, run.length - 3, run.length, [*PARAMS], 0
        if not is_outsider:
            counts[f"crowd: {read(lake, dice, *request)}"] += 1
            return
        point = {"type": "timeseries", "points": [[40, 20]]}
        asked = {"expver": run.expver, "param": [*PARAMS], "date": dates(*request[1:3])}
        with contextlib.suppress(cubelake.NotFound, cubelake.Incomplete, cubelake.BadRequest):
            raise AssertionError(f"an outsider got {lake.extract(asked | {'feature': point})}")
        counts["outsider refused"] += 1

    return once


def repeat(job, number):
    own = random.Random(f"{seed}/{number}")
    while not stop.is_set():
        try:
            job(own)
        except BUSY as error:
            counts[f"{type(error).__name__} in {now}"] += 1
            stop.wait(0.2)
        except Exception:
            failures.append(f"{time.strftime('%T')} in {now}: {traceback.format_exc()[-900:]}")
            stop.wait(1)


def harm_copies(site):
    """Each is damaged, or gets another copy's bytes, which may be of a stripe that is gone."""
    paths = [path for disk in cluster.disks(site) for path in cluster.data(disk).rglob("*.second")]
    for path in paths:
        with contextlib.suppress(FileNotFoundError):
            earlier_copies[path] = path.read_bytes()
    for path in dice.sample(paths, len(paths) // 3):
        with contextlib.suppress(FileNotFoundError), path.open("r+b") as file:
            file.write(dice.choice([*earlier_copies.values()]))
    spoil(dice.sample(paths, len(paths) // 2), dice)
    counts["copies at hand when they were harmed"] += len(paths)


def settle():
    deadline = time.monotonic() + 120
    while time.monotonic() < deadline:
        with contextlib.suppress(*BUSY):
            if all(
                is_mended(own) and all(n["up"] for n in own.status()["nodes"]) for own in admins
            ):
                return
        time.sleep(0.5)
    failures.append(f"not mended after {now}")


def fault(kind):
    global now
    now, site = kind, dice.choice(SITES)
    role = next((role for role in ("gateway", "catalog") if role in kind), "node")
    name = dice.choice(cluster.names(site, role))
    print(time.strftime("%T"), kind, name, copies(), flush=True)
    counts[f"fault: {kind}"] += 1
    if "copies" in kind:
        harm_copies(site)
    if kind == "cut":
        cluster.links.cut(*SITES)
        time.sleep(dice.uniform(0.5, 5))
        cluster.links.heal(*SITES)
    elif "pause" in kind:
        cluster.pause(name)
        time.sleep(dice.uniform(0.5, 5))
        cluster.resume(name)
    elif "two" in kind or "site" in kind:
        names = cluster.names(site) if "site" in kind else dice.sample(cluster.names(site, role), 2)
        cluster.kill(*names)
        time.sleep(dice.uniform(1, 4))
        cluster.start(*names)
    else:
        cluster.kill(name)
        if "disk" in kind:
            shutil.rmtree(cluster.data(name))
            if "old" in kind:
                shutil.copytree(folder / "old" / name, cluster.data(name))
            cluster.data(name).mkdir(exist_ok=True)
        time.sleep(dice.uniform(1, 4))
        cluster.start(name)
    time.sleep(1)
    if "disk" in kind or "site" in kind:
        settle()


def copies():
    with contextlib.suppress(*BUSY):
        return [own.status()["second_copies"] for own in admins]


def keep_old_disks():
    for name in cluster.names(role="node"):
        cluster.pause(name)
        shutil.copytree(cluster.data(name), folder / "old" / name)
        cluster.resume(name)


settings = {"heartbeat": 0.25, "threads": 2, "abandon_after": 15.0, "scrub_pause": 5.0}
settings |= {"seal_after": 2.0, "repair_after": 6.0, "keep_aside": 3.0, "cleanup_share": 1.0}
settings |= {"piece_scale": [16, 256, 1][seed % 3]}
KINDS = ["copies, kill", "copies, pause", "kill", "pause", "kill gateway", "pause gateway", "cut"]
KINDS += ["old disk", "empty disk", "kill catalog", "pause catalog"]
KINDS += ["copies, kill two", "kill site"] * (seed > 1)
runs = [Run(1, "healpix_nested"), Run(2, "healpix_ring")]
with LocalCluster(folder) as cluster:
    shape = {"sites": SITES, "nodes": 5, "gateways": 2, "catalog": "etcd", "tls": True}
    cluster.up(**shape, settings=settings, links={"delay": 0.03})
    admins = [cluster.connect(site) for site in SITES]
    for run in runs:
        for first in range(0, DAYS, 100):
            run.save(admins[0], range(first, first + 100))
    issue = admins[0].issue_token
    members = [everywhere(issue(f"a{n}", "read", projects=["p"])["token"]) for n in range(11)]
    jobs = [*map(write, runs), *map(analyse, members[:6]), *map(crowd, members[6:])]
    jobs.append(crowd(everywhere(issue("outsider", "read")["token"]), is_outsider=True))
    threads = [threading.Thread(target=repeat, args=[job, at]) for at, job in enumerate(jobs)]
    for thread in threads:
        thread.start()
    try:
        time.sleep(20)
        keep_old_disks()
        end = time.monotonic() + seconds
        while time.monotonic() < end and not failures:
            for kind in dice.sample(KINDS, len(KINDS)):
                if time.monotonic() < end:
                    fault(kind)
    finally:
        stop.set()
        for thread in threads:
            thread.join()
        print(*(f"{n:6} {what}" for what, n in sorted(counts.items())), *failures[:6], sep="\n")
    now = "the end"
    settle()
    for run in runs:
        for lake in members[0]:
            print(read(lake, dice, run, 0, run.length, [*PARAMS], 170, partial=True))
    for name in cluster.names():
        if "Traceback" in (log := cluster.processes.log(name).read_text()):
            failures.append(name)
            print(name, log[log.index("Traceback") :][:1500])
print(len(failures), "failures")
shutil.rmtree(folder / "old")
sys.exit(bool(failures))
