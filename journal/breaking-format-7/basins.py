"""Reads points, boxes and Zarr chunks of four grids while shards and aprons are harmed.

    PYTHONPATH=. python journal/breaking-format-7/basins.py FOLDER SEED SECONDS [old] [flash]

With `old`, 8d14093c writes and seals the lake first. ecCodes is the reference for the values, and
for the cells that a box holds. It exits with 1 on a wrong or short answer, or a lake left unmended.
"""

import contextlib
import json
import os
import random
import shutil
import subprocess
import sys
import threading
import time
import traceback
from collections import Counter
from datetime import datetime, timedelta
from pathlib import Path

import eccodes
import numpy as np
import xarray

import cubelake
from checks import upgrade
from checks.promises import stripes
from cubelake.local import LocalCluster
from tests import gribs
from tests.lake import eventually, is_mended

folder, seed, seconds, flags = Path(sys.argv[1]), int(sys.argv[2]), int(sys.argv[3]), sys.argv[4:]
dice, counts, failures, stop = random.Random(seed), Counter(), [], threading.Event()
HEALPIX = {"gridType": "healpix", "Nside": 32, "longitudeOfFirstGridPointInDegrees": 45}
ROWS = {"Ni": 144, "Nj": 73, "longitudeOfLastGridPointInDegrees": 357.5}
ROWS |= {"iDirectionIncrementInDegrees": 2.5, "jDirectionIncrementInDegrees": 2.5}
gribs.GRIDS["rows"] = "regular_ll_sfc", gribs.GRIDS["global_ll"][1] | ROWS
GRIDS = ["healpix_nested", "rows", "reduced_gg", "healpix_ring"]
PARAMS, now, building = {"2t": 167, "msl": 151}, "no fault", threading.Lock()


def when(day):
    return datetime(1990, 1, 1) + timedelta(days=day)


class Run:
    def __init__(self, number, grid, expires="30d"):
        self.expver, self.grid, self.expires = f"{number:04}", grid, expires
        self.rng, self.saved, self.sent = np.random.default_rng([seed, number]), 0, []
        self.values = {name: [] for name in PARAMS}
        with building:
            self.handle = eccodes.codes_new_from_message(gribs.message({"type": "an"}, grid=grid))
            if "healpix" in grid:
                eccodes.codes_set(self.handle, "Nside", 32)
                eccodes.codes_set(self.handle, "numberOfDataPoints", 12288)
                eccodes.codes_set_values(self.handle, self.rng.random(12288))
            self.lat = eccodes.codes_get_array(self.handle, "latitudes")
            self.lon = eccodes.codes_get_array(self.handle, "longitudes") % 360
        self.mask = self.rng.random(len(self.lat)) < 0.3

    def steps(self, count):
        with building:
            while len(self.sent) < self.saved + count:
                self.sent.append([self._field(len(self.sent), name) for name in PARAMS])
        return [one for step in self.sent[self.saved : self.saved + count] for one in step]

    def _field(self, day, name):
        """One variable is noisy, and the other smooth in the north and masked."""
        values = self.rng.normal(280, 10, len(self.lat))
        if name == "msl":
            values = np.where(self.lat > 20, 280 + self.lat / 9, values)
            values[self.mask if day % 50 < 40 else self.rng.random(len(values)) < 0.1] = 1e30
        handle = eccodes.codes_clone(self.handle)
        keys = {"expver": self.expver, "paramId": PARAMS[name]}
        keys |= {"missingValue": 1e30, "bitsPerValue": 16, "bitmapPresent": int(name == "msl")}
        for key, value in (keys | {"dataDate": int(f"{when(day):%Y%m%d}")}).items():
            eccodes.codes_set(handle, key, value)
        eccodes.codes_set_values(handle, values)
        message = eccodes.codes_get_message(handle)
        eccodes.codes_release(handle)
        handle = eccodes.codes_new_from_message(message)
        eccodes.codes_set(handle, "missingValue", 1e30)
        values = eccodes.codes_get_values(handle)
        eccodes.codes_release(handle)
        self.values[name].append(np.where(values == 1e30, np.nan, values))
        return message

    def expect(self, name, days, cells):
        return np.stack([self.values[name][day][cells] for day in days])


def same(got, expected):
    return got.shape == expected.shape and np.array_equal(got, expected, equal_nan=True)


def read(lake, dice):
    if not (saved := (run := dice.choice(runs)).saved):
        return
    first = dice.choice([0, dice.randrange(saved)])
    end = dice.choice([saved, dice.randint(first + 1, saved)])
    days = range(first, end, dice.choice([1, 1, 7]))
    names = dice.choice([["2t"], ["msl"], ["2t", "msl"]])
    request = {"expver": run.expver, "param": names, "date": [f"{when(d):%Y%m%d}" for d in days]}
    lat, lon, size = dice.uniform(-88, 70), dice.uniform(1, 300), dice.choice([0, 0, 6, 15, 55])
    if size:
        top = min(lat + size, 89.9)
        feature = {"type": "boundingbox", "points": [[lat, lon], [top, lon + size]]}
        inside = (lat < run.lat) & (run.lat < top) & (lon < run.lon) & (run.lon < lon + size)
        cells = np.flatnonzero(inside)
    else:
        cells = np.array([cell := dice.randrange(len(run.lat))])
        if abs(run.lat[cell]) == 90:
            return
        feature = {"type": "timeseries", "points": [[run.lat[cell], run.lon[cell]]]}
    if not len(cells):
        return
    try:
        found = lake.extract(request | {"feature": feature}).series()
    except (cubelake.Incomplete, cubelake.NotFound):
        if run.expires == "30d":
            raise
        counts["expired"] += 1
        return
    assert sorted(one.name for one in found) == sorted(names), (request, feature)
    for one in found:
        assert sorted(one.index) == list(cells), ("cells", run.grid, feature)
        assert same(one.values, run.expect(one.name, days, one.index)), (run.grid, days, feature)
    counts["box" if size else "point"] += 1


def read_zarr(lake, dice):
    if not (saved := (run := dice.choice(runs[: len(GRIDS)])).saved):
        return
    chunks, by_url = {"time": dice.choice([16, 1024])}, dice.random() < 0.5
    chunks |= {"latitude": 8} if run.grid == "rows" else {"cell": dice.choice([64, 1000])}
    opening = lake.zarr_url if by_url else lake.zarr
    store = opening({"expver": run.expver}, chunks=chunks)
    try:
        data = xarray.open_zarr(store, chunks=None)
        for _ in range(10):
            array = data[name := dice.choice([*PARAMS])]
            assert len(array) >= saved, "a Zarr store lacks acknowledged steps"
            at, width = dice.randrange(array.shape[1]), 144 if run.grid == "rows" else 1
            got = array[:, at : at + 2].values.reshape(len(array), -1)
            cells = np.arange(at * width, min((at + 2) * width, len(run.lat)))
            assert same(got, run.expect(name, range(len(array)), cells)), ("zarr", by_url, now)
            counts["zarr by address" if by_url else "zarr"] += 1
    except AssertionError:
        raise
    except Exception as error:
        counts[f"zarr raised {type(error).__name__} in {now}: {str(error)[:60]}"] += 1


def write(lake, dice):
    if unbegun := [run for run in runs[: len(GRIDS)] if not run.saved]:
        run = unbegun[0]
    elif dice.random() < 0.15:
        runs.append(run := Run(100 + len(runs), dice.choice(GRIDS), f"{dice.randint(8, 25)}s"))
    else:
        run = dice.choice(runs[: len(GRIDS)])
    lake.ingest(run.steps(count := dice.choice([3, 12, 33, 40])), expires=run.expires)
    run.saved += count
    counts["steps"] += count
    stop.wait(dice.uniform(1, 4))


def repeat(job, number):
    own, lake = random.Random(f"{seed}/{number}"), cluster.connect()
    while not stop.is_set():
        try:
            job(lake, own)
        except (cubelake.Unavailable, cubelake.Overloaded) as error:
            counts[f"{job.__name__} refused in {now}: {str(error)[:110]}"] += 1
        except Exception:
            failures.append(f"{time.strftime('%T')} in {now}: {traceback.format_exc()[-900:]}")
            stop.wait(1)


def shards(disks=None):
    for disk in disks or cluster.disks():
        for path in sorted(cluster.data(disk).glob("v*/volumes/*.shard")):
            with contextlib.suppress(FileNotFoundError):
                content = path.read_bytes()
                if shard := stripes.shard_in(content):
                    length = shard.header.length
                    end = shard.start + length + -(-length // stripes.BLOCK) * 8
                    yield path, shard, end + -end % 4096, content


def harm_aprons():
    last = os.urandom(3000)
    for path, _, at, content in shards():
        apron = content[at:]
        if dice.random() < (0.7 if apron else 0.1):
            cut = dice.randrange(len(apron) + 1)
            flipped = bytes(byte ^ 1 for byte in apron[cut : cut + 1])
            harms = {"torn": apron[:cut], "holed": apron[:cut] + bytes(len(apron) - cut)}
            harms |= {"flipped": apron[:cut] + flipped + apron[cut + 1 :], "foreign": last}
            harms |= {"longer": apron + os.urandom(9000), "noise": os.urandom(len(apron))}
            with contextlib.suppress(FileNotFoundError), path.open("r+b") as file:
                file.seek(at)
                file.write(harms[kind := dice.choice([*harms])])
                file.truncate()
                counts[f"apron {kind}"] += 1
        last = apron or last


def harm_ends(disk):
    """The bytes that another shard's apron repeats, and those before this one's."""
    for path, shard, _, content in shards([disk]):
        with contextlib.suppress(FileNotFoundError), path.open("r+b") as file:
            for at in dice.randrange(200), shard.header.length - 1 - dice.randrange(200):
                file.seek(at := shard.start + at % shard.header.length)
                file.write(bytes([content[at] ^ 0x10]))


def are_shards_sound():
    files = [path for disk in cluster.disks() for path in cluster.data(disk).glob("v*/*/*.shard")]
    with contextlib.suppress(FileNotFoundError):
        return all(stripes.shard_in(path.read_bytes()) for path in files)


def is_whole():
    with contextlib.suppress(cubelake.Unavailable):
        return is_mended(lake) and all(disk["up"] for disk in lake.status()["nodes"])


def fault():
    global now
    kinds = ["kill one", "kill two", "pause", "aprons", "aprons, kill two", "ends", "wipe"]
    now = dice.choice([*kinds, "kill gateway", "aprons, restart", *["flash"] * ("flash" in flags)])
    print(time.strftime("%T"), now, flush=True)
    counts[f"fault {now}"] += 1
    nodes = dice.sample(cluster.names(role="node"), 1 + ("two" in now))
    disks = [one.disk.name for one in cluster.config.disks_named(nodes[0])]
    if "aprons" in now:
        harm_aprons()
    if now == "ends":
        harm_ends(dice.choice(disks))
        eventually(are_shards_sound, 240)
    elif now == "pause":
        cluster.pause(*nodes)
        time.sleep(dice.uniform(0.2, 6))
        cluster.resume(*nodes)
    elif now == "flash":
        places = [Path(disk.data) for _, _, disk in cluster.config.disks() if disk.flash]
        for place in dice.sample(places, 2):
            place.rename(pulled := place.with_name("pulled"))
            time.sleep(3)
            shutil.rmtree(pulled)
            place.mkdir()
    elif now != "aprons":
        names = dice.sample(cluster.names(role="gateway"), 1) if "gateway" in now else nodes
        cluster.kill(*names)
        for disk in disks if now == "wipe" else ():
            shutil.rmtree(cluster.data(disk))
            cluster.data(disk).mkdir()
        time.sleep(0 if "restart" in now else dice.uniform(1, 8))
        cluster.start(*names)
    time.sleep(3)
    eventually(is_whole, 240)


def read_all():
    for run in runs[: len(GRIDS)]:
        dates = f"{when(0):%Y%m%d}/to/{when(run.saved - 1):%Y%m%d}"
        got = lake.download({"expver": run.expver, "param": [*PARAMS], "date": dates}).messages()
        assert set(got) == {one for step in run.sent[: run.saved] for one in step}, run.grid


settings = {"heartbeat": 0.25, "threads": 2, "abandon_after": 8.0, "scrub_pause": 2.0}
settings |= {"scrub_rate": 5e7, "seal_after": 1.0, "repair_after": 4.0, "keep_aside": 3.0}
settings |= {"cleanup_share": 1.0, "piece_scale": dice.choice([1, 16, 256])}
shape = {"nodes": dice.choice([5, 6, 8]), "disks": dice.choice([1, 2, 3]), "gateways": 2}
shape |= {"catalog": dice.choice(["embedded", "etcd"]), "sites": ["kestrel"]}
print(shape, settings["piece_scale"], flags, flush=True)
runs = [Run(number + 1, grid) for number, grid in enumerate(GRIDS)]
with LocalCluster(folder) as cluster:
    if "old" in flags:
        os.environ["PYTHONPATH"], path = upgrade.running(6)["PYTHONPATH"], os.getenv("PYTHONPATH")
        script = "import sys, json, cubelake.local as l, cubelake\n"
        script += "c = l.LocalCluster(sys.argv[1]).up(**json.loads(sys.argv[2]))\n"
        script += "for file in sys.argv[3:]: c.connect().ingest(file); c.connect().seal()\nc.down()"
        files = []
        for run in runs * 3:
            files.append(folder.with_name(f"{folder.name}-{len(files)}.grib"))
            files[-1].write_bytes(b"".join(run.steps(45)))
            run.saved += 45
        for number in range(150):  # so many stripes that faults meet the janitor's work
            run = Run(1000 + number, GRIDS[number % 4])
            with files[-1 - number % 12].open("ab") as file:
                file.write(b"".join(run.steps(10)))
            run.saved = 10
            runs.append(run)
        given = folder, json.dumps(shape | {"settings": settings}), *files
        subprocess.run([sys.executable, "-c", script, *given], check=True, cwd="/")
        os.environ["PYTHONPATH"] = path
        for file in files:
            file.unlink()
        for _ in range(6):
            before = sum(at < len(content) for _, _, at, content in shards())
            cluster.start(*cluster.names(), wait=False)
            began = time.monotonic()
            while time.monotonic() < began + 40:
                sizes = [p.stat().st_mtime for p in folder.glob("data/**/volumes/*.shard")]
                if max(sizes) > time.time() - 0.5:
                    break
                time.sleep(0.02)
            cluster.kill(*cluster.names())
            print("killed all, with", before, "aprons before", flush=True)
        cluster.up()
    else:
        cluster.up(**shape, settings=settings, flash_disks=int("flash" in flags))
    lake, jobs = cluster.connect(), [write, read, read, read, read_zarr]
    threads = [threading.Thread(target=repeat, args=[job, at]) for at, job in enumerate(jobs)]
    for thread in threads:
        thread.start()
    try:
        end = time.monotonic() + seconds
        time.sleep(1 if "old" in flags else 20)
        while time.monotonic() < end:
            fault()
    finally:
        stop.set()
        for thread in threads:
            thread.join()
        print(*(f"{n:6} {what}" for what, n in sorted(counts.items())), *failures[:6], sep="\n")
    read_all()
    found = list(shards())
    print(len(found), "shards;", sum(at < len(content) for *_, at, content in found), "aprons")
    print("codes", Counter(shard.header.data_shards for _, shard, *_ in found))
    for name in cluster.names():
        if "Traceback" in (log := cluster.processes.log(name).read_text()):
            failures.append(name)
            print(name, log[log.index("Traceback") :][:1500])
print(len(failures), "failures")
shutil.rmtree(folder / "data")
sys.exit(bool(failures))
