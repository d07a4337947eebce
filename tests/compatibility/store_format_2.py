"""Stores a small cluster with what format 2 added, for later releases to read.

`python -m tests.compatibility.store_format_2` was run once. Never replace its file.
"""

import tempfile

import numpy as np

from cubelake import grib
from cubelake.local import LocalCluster
from tests import gribs
from tests.compatibility.store_a_cluster import (
    CURSOR,
    SITE,
    archive,
    digest,
    expectations,
    ingest,
)
from tests.lake import BOX, Simulation, eventually

ARCHIVE, PROJECT, REASON = "format-2", "embargo", "wrong forcing"
OLD, NEW = Simulation("0001"), Simulation("0001", seed=1)
SCHEDULED, EMBARGOED = Simulation("0002"), Simulation("0003")
LARGE_CELLS = 12 * 256**2  # enough for block sums


def days(run, numbers):
    return [run.field(day, param) for day in numbers for param in ("2t", "msl")]


def kinds():
    """Sixteen steps in complex packing are enough for their frames to be hollow."""
    series = [{"packing": "grid_complex"}] * 16 + [{"missing": 0.2}] * 2
    series += [{"packing": "grid_ccsds", "missing": 0.2}] * 2
    values = 280.0 + np.arange(len(grib.decode(gribs.message()))) % 9
    return [
        gribs.message({"step": 6 * n}, values=values + n, seed=n, **kind)
        for n, kind in enumerate(series)
    ]


def large():
    keys = {"expver": "0004", "Nside": 256, "numberOfDataPoints": LARGE_CELLS}
    values = (np.arange(LARGE_CELLS) // 9973 % 13).astype(float)
    return gribs.message(keys, grid="healpix_ring", packing="grid_ccsds", bits=8, values=values)


def write_sealed(lake):
    """Returns the messages that stay readable, and a snapshot from before the restart."""
    live = ingest(lake, days(OLD, range(8)), stream="climate")[:10]
    snapshot = lake.extract(OLD.request([0]), feature=BOX).snapshot
    live += ingest(lake, days(NEW, range(5, 8)), stream="climate", supersede=True)[:-2]
    lake.withdraw(NEW.request([7]), reason=REASON)
    schedule = "date=19900101/to/19900103, every=1d"
    live += ingest(lake, days(SCHEDULED, [0, 2]), stream="scheduled", schedule=schedule)
    live += ingest(lake, days(EMBARGOED, [0, 1]), stream="embargoed", project=PROJECT)
    live += ingest(lake, kinds(), stream="kinds") + ingest(lake, [large()], stream="large")
    list(lake.subscribe("climate", cursor=CURSOR, timeout=0))[9].ack()
    lake.set_quota(PROJECT, 1 << 30)
    lake.seal()
    return live, snapshot


def fill(cluster, already_live=()):
    live, snapshot = write_sealed(cluster.connect())
    cluster.down()
    lake = cluster.up(settings={"sealing": False}).connect()
    written, node = lake.status()["catalog"]["index"], cluster.names(role="node")[0]
    cluster.stop(node)  # A node's restart brings on a checkpoint.
    cluster.start(node)
    eventually(lambda: lake.status()["catalog"]["checkpoint"] >= written)
    live += ingest(lake, days(NEW, [7, 8]), stream="climate", supersede=True)
    lake.withdraw(NEW.request([8]), reason=REASON)
    status = lake.status()
    assert 0 < status["unsealed_share"] < 1
    assert 0 < status["catalog"]["checkpoint"] < status["catalog"]["index"]
    return expectations(lake, [*already_live, *live[:-2]]) | {
        "snapshot": snapshot,
        "then": sorted(map(digest, days(OLD, range(8)))),
    }


def main():
    with tempfile.TemporaryDirectory() as scratch:
        with LocalCluster(scratch).up(sites=[SITE], gateways=1, nodes=5) as cluster:
            expected = fill(cluster)
        archive(cluster, ARCHIVE, expected)


if __name__ == "__main__":
    main()
