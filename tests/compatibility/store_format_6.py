"""Stores three sites with mirrors, rivals, cached copies, runs in doubt and a closed site.

Commit 8d14093c, the release of format 6, wrote the file, which must never be replaced.
Each history is there twice: once in a checkpoint, and once in the log that follows it.
"""

import contextlib
import random
import tempfile
import time

import cubelake
from cubelake.local import LocalCluster
from tests.compatibility.store_a_cluster import CURSOR, FAR, FARTHER, archive
from tests.compatibility.store_random_calls import SITES, call, readable
from tests.compatibility.store_two_sites import SETTINGS, checkpoint
from tests.lake import Simulation, eventually

ARCHIVE, HALVES, CLOSED, CUT_OFF = "8d14093c", "ct", "orca", "lynx"
RANDOM = {half: [f"{half}r{number:02}" for number in range(10)] for half in HALVES}
CACHED, CACHED_DAYS = "cach", range(40)
# Behind the last cut, a member of p and q wrote these at lynx, and named no project. The first is
# p's at kestrel, the second is open there, and the third is new.
IN_DOUBT = ("dprj", "dopn", "dnew")


def job(expver, seed=0):
    return Simulation(expver, nside=2, seed=seed)


def writer(cluster, site, projects):
    lake = cluster.connect(site, timeouts=cubelake.Timeouts(retry=0))
    return lake.with_token(lake.issue_token("ana", "write", site, projects=projects)["token"])


@contextlib.contextmanager
def cut_off(cluster, *, heal=True):
    others = [site for site in SITES if site != CUT_OFF]
    for site in others:
        cluster.links.cut(CUT_OFF, site)
    time.sleep(10)
    yield
    for site in others if heal else ():
        cluster.links.heal(CUT_OFF, site)
    time.sleep(20 * heal)


def write_behind_the_cut(cluster, owned, shared, new):
    """Returns once lynx has saved steps of runs whose projects it cannot know."""
    cluster.connect("kestrel").ingest(job(owned).steps([0, 1]), project="p", expires=FAR)
    writer(cluster, "kestrel", []).ingest(job(shared).steps([0, 1]), expires=FAR)
    member = writer(cluster, CUT_OFF, ["p", "q"])
    member.ingest(job(owned, seed=1).steps([1, 2]), attempt=2, expires=FAR)
    member.ingest(job(shared).steps([2]), expires=FAR)
    member.ingest(job(new).steps([0]), expires=FAR)


def write_history(cluster, half, dice):
    """Returns the names of its runs."""
    lake = cluster.connect("kestrel")
    once = {site: cluster.connect(site, timeouts=cubelake.Timeouts(retry=0)) for site in SITES}
    mirrored, rival, *doubted = (half + name for name in ("mir", "riv", "prj", "opn", "new"))

    def random_round():
        for expver in RANDOM[half]:
            with contextlib.suppress(cubelake.CubelakeError):
                call(once[site := dice.choice(SITES)], dice, expver, site)

    for expver in (*RANDOM[half], mirrored, rival):
        site = dice.choice(SITES) if expver in RANDOM[half] else "kestrel"
        lake.ingest(job(expver).steps(range(6)), site, expires=FAR)
    lake.mirror({"expver": mirrored}, CUT_OFF, expires=FAR)
    eventually(lambda: len(readable(lake, mirrored)[CUT_OFF]) == 12)
    list(lake.subscribe({"expver": mirrored}, cursor=CURSOR, timeout=0))[3].ack()
    for _ in range(3):
        random_round()
    with cut_off(cluster):
        random_round()
        for seed, site in enumerate(["kestrel", CUT_OFF]):
            once[site].ingest(job(rival, seed).steps([6]), site, expires=FAR)
        write_behind_the_cut(cluster, *doubted)
    for _ in range(2):
        random_round()
    return [*RANDOM[half], mirrored, rival, *doubted]


def main():
    dice, expected = random.Random(6), {"snapshots": {}, "fields": {}, "positions": {}}
    settings = SETTINGS | {"cached_copies": [{"keys": {"expver": CACHED}}]}
    with tempfile.TemporaryDirectory() as scratch:
        shape = {"sites": SITES, "gateways": 1, "nodes": 3, "settings": settings}
        with LocalCluster(scratch).up(links={"delay": 0.001}, **shape) as cluster:
            lake, runs = cluster.connect("kestrel"), []
            lake.ingest(Simulation(CACHED).steps(CACHED_DAYS), "kestrel", expires=FAR)
            lake.ingest(job("shut").steps(range(4)), CLOSED, expires=FAR)
            lake.ingest(job("frst").steps([0]), "kestrel", project="p", expires=FAR)
            lake.seal()
            for half in HALVES:
                runs += write_history(cluster, half, dice)
                for expver in runs:
                    with contextlib.suppress(cubelake.Conflict):
                        mark = lake.download(job(expver).request([0]), partial=True).snapshot
                        then = [mark, readable(lake, expver, as_of=mark)]
                        expected["snapshots"].setdefault(expver, []).append(then)
                for site in SITES if half == HALVES[0] else ():
                    checkpoint(cluster, site)
            for expver in runs:
                expected["fields"][expver] = readable(lake, expver)
                *_, last = lake.subscribe({"expver": expver}, timeout=0)
                expected["positions"][expver] = last.position
            lake.maintenance(CLOSED)
            lake.extend({"expver": "shut"}, FARTHER)
            lake.withdraw(job("shut").request([3]), "while it was closed")
            with cut_off(cluster, heal=False):
                write_behind_the_cut(cluster, *IN_DOUBT)
            for site in SITES:
                print(site, cluster.connect(site).status()["catalog"])
        archive(cluster, ARCHIVE, expected)


if __name__ == "__main__":
    main()
