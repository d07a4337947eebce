"""Small simulations, and ways to watch a cluster, for tests that go through real processes."""

import re
import shutil
import time
from datetime import datetime, timedelta
from functools import partial

from cubelake.grib import decode
from cubelake.grib.synthetic import climate_field

PARAMS = ("2t", "msl")
COPIES = {"sealing": False}  # for tests that look at copies, which any pause would turn into shards
BOX = {"type": "boundingbox", "points": [[10, 10], [60, 80]]}
OTHER_KEYS = {
    "class": "d1",
    "dataset": "climate-dt",
    "activity": "scenariomip",
    "experiment": "ssp3-7.0",
    "generation": "2",
    "model": "icon",
    "realization": "1",
    "resolution": "standard",
    "type": "fc",
    "stream": "clte",
    "levtype": "sfc",
    "time": "0000",
}


class Simulation:
    """Daily steps of two variables, told from other tests' by `expver`."""

    def __init__(self, expver="0001", nside=8, seed=0):
        self.expver, self.nside, self.seed = expver, nside, seed

    def field(self, day, param="2t"):
        keys = {"expver": self.expver}
        return climate_field("icon", param, when(day), nside=self.nside, seed=self.seed, keys=keys)

    def steps(self, days, params=PARAMS):
        return b"".join(self.field(day, param) for day in days for param in params)

    def request(self, days, params=PARAMS, **more):
        dates = [f"{when(day):%Y%m%d}" for day in days]
        return {"expver": self.expver, "param": list(params), "date": dates, **more}

    def in_full(self, days, params=PARAMS, **more):
        """The request with every key, which can be whole while a site is silent."""
        return OTHER_KEYS | self.request(days, params, **more)

    def restart(self, lake, day, attempt, site=None, **keys):
        """From that day on."""
        selector = {"expver": self.expver, "date": f"{when(day):%Y%m%d}/to/..", **keys}
        return lake.restart(selector, attempt, site=site)

    def rerun(self, lake, days, attempt, site=None, **terms):
        """Restarts the run from the first of these days, and saves them."""
        self.restart(lake, days[0], attempt, site)
        return lake.ingest(self.steps(days), site, attempt=attempt, **terms)

    def check(self, result, days, params=PARAMS):
        """That the result is exactly these fields, bit for bit."""
        assert sorted(series.name for series in result.series()) == sorted(params)
        for series in result.series():
            expected = [decode(self.field(day, series.name))[series.index] for day in days]
            assert series.values.tobytes() == b"".join(row.tobytes() for row in expected)

    def check_readable(self, lake, days, params=PARAMS):
        self.check(lake.extract(self.request(days, params, feature=BOX)), days, params)

    def check_readable_in_full(self, lake, days, params=PARAMS):
        self.check(lake.extract(self.in_full(days, params, feature=BOX)), days, params)


def when(day):
    return datetime(1990, 1, 1) + timedelta(days=day)


def eventually(condition, timeout=90):
    deadline = time.monotonic() + timeout
    while not (found := condition()):
        assert time.monotonic() < deadline, "the cluster never got there"
        time.sleep(0.1)
    return found


def plain_text(reply):
    """Without its tokens, tickets and positions, which are base64 and may spell any short word."""
    text = re.sub(r"eyJ[\w.-]+", "", reply.decode("latin-1"))
    return re.sub(r"(?a)[\w-]{24,}", lambda run: run[0] * (sum(map(str.isupper, run[0])) < 4), text)


def copy_disk(cluster, node, to):
    """Of a running node, as a snapshot would take it: no file goes while it is copied."""
    cluster.pause(node)
    eventually(lambda: cluster.processes.is_paused(node))
    shutil.copytree(cluster.data(node), to)
    cluster.resume(node)


def volume_files(cluster, node):
    return sorted(cluster.data(node).glob("v*/volumes/*.data"))


def stored_bytes(cluster, node):
    try:
        return sum(path.stat().st_blocks * 512 for path in volume_files(cluster, node))
    except FileNotFoundError:
        return stored_bytes(cluster, node)


def counter(lake, node, name):
    (status,) = (each for each in lake.status()["nodes"] if each["name"] == node)
    return status["counters"].get(name, 0)


def counters(lake, name):
    """That of each of the site's disks, with all that happened before this call.

    Counters come with heartbeats, and the next to arrive may have left its node already.
    """

    def heard_since(began):
        waited, disks = time.monotonic() - began, lake.status()["nodes"]
        return all(one["since_heard"] < waited for one in disks if one["up"]) and disks

    for _ in range(2):
        disks = eventually(partial(heard_since, time.monotonic()))
    return [one["counters"].get(name, 0) for one in disks]


def total(lake, name):
    return sum(counters(lake, name))


def is_mended(lake):
    status = lake.status()
    damaged = any(node["damaged_volumes"] for node in status["nodes"])
    return not (status["missing_copies"] or status["repairs_waiting"] or damaged)
