"""Stores three sites after random calls of every kind, some of them while a site was cut off.

Its argument is the commit that runs it. The releases of formats 4 and 5 each wrote a file, which
must never be replaced.
The first half of the calls are in checkpoints, and the rest in the logs that follow them.
"""

import contextlib
import random
import sys
import tempfile
import time

import cubelake
from cubelake.local import LocalCluster
from tests.compatibility.store_a_cluster import FAR, archive, digest
from tests.compatibility.store_two_sites import SETTINGS, checkpoint
from tests.lake import Simulation

ARCHIVES, SITES = ("238e1e2e", "00f00b94"), ("kestrel", "orca", "lynx")
RUNS, DAYS, ROUNDS = [f"r{number:03}" for number in range(24)], 10, 12
CUT_OFF = {3: "lynx", 9: "orca"}  # by round


def readable(lake, expver, **more):
    """The digest of each field that can be read, by site."""
    found = {}
    for site in SITES:
        request = Simulation(expver).request(range(DAYS), site=site)
        messages = lake.download(request, partial=True, **more).messages()
        found[site] = sorted(digest(one)[:12] for one in messages)
    return found


def call(lake, dice, expver, site):
    first = dice.randrange(DAYS)
    days, params = range(first, min(DAYS, first + dice.randint(1, 4))), ["2t", "msl"]
    some, run = dice.choice([params, params, ["2t"], ["msl"]]), Simulation(expver)
    job = Simulation(expver, nside=2, seed=dice.randrange(3))
    attempt, part = dice.randint(1, 3), dice.randrange(2)

    def ingest(own, **terms):
        lake.ingest(job.steps(days, own), site, expires=FAR, **terms)

    def restart(**terms):
        if not hasattr(lake, "restart"):
            return ingest(some, supersede=True, **terms)
        lake.restart(
            {key: run.request(days)[key] for key in ("expver", "date")}, attempt=attempt + 1
        )
        return ingest(some, attempt=attempt + 1)

    dice.choice(
        [
            lambda: ingest(some),
            lambda: ingest(some, attempt=attempt),
            restart,
            lambda: restart(attempt=attempt),
            lambda: ingest(some, replace=True),
            lambda: ingest(params[part:][:1], attempt=attempt, part=part, of=2),
            lambda: lake.copy(run.request(days, some), site, FAR),
            lambda: lake.copy({"expver": expver}, site, FAR),
            lambda: lake.withdraw(run.request(days, some), "a slip"),
            lambda: lake.withdraw(run.request(days), "moved", site=site),
            lambda: lake.reinstate({"expver": expver}),
            lambda: lake.declare({"expver": expver}, "date=19900101/to/19900110, every=1d"),
        ]
    )()


def main(release):
    dice, snapshots = random.Random(4), {expver: [] for expver in RUNS}
    with tempfile.TemporaryDirectory() as scratch:
        shape = {"sites": SITES, "gateways": 1, "nodes": 1, "copies": 1, "settings": SETTINGS}
        with LocalCluster(scratch).up(links={"delay": 0.001}, **shape) as cluster:
            once = cubelake.Timeouts(retry=0)
            lakes = {site: cluster.connect(site, timeouts=once) for site in SITES}
            lake = lakes[SITES[0]]
            for expver in RUNS:
                steps = Simulation(expver, nside=2).steps(range(6))
                lake.ingest(steps, dice.choice(SITES), expires=FAR)
            for turn in range(ROUNDS):
                cuts = [(CUT_OFF[turn], s) for s in SITES if CUT_OFF.get(turn, s) != s]
                for pair in cuts:
                    cluster.links.cut(*pair)
                time.sleep(10 * bool(cuts))
                for expver in RUNS:
                    with contextlib.suppress(cubelake.CubelakeError):
                        call(lakes[site := dice.choice(SITES)], dice, expver, site)
                for pair in cuts:
                    cluster.links.heal(*pair)
                time.sleep(15 * bool(cuts))
                for expver in RUNS:
                    request = Simulation(expver).request([0])
                    with contextlib.suppress(cubelake.Conflict):
                        mark = lake.download(request, partial=True).snapshot
                        snapshots[expver].append([mark, readable(lake, expver, as_of=mark)])
                for site in SITES if turn + 1 == ROUNDS // 2 else ():
                    checkpoint(cluster, site)
            expected = {
                "snapshots": snapshots,
                "fields": {expver: readable(lake, expver) for expver in RUNS},
                "positions": {
                    expver: list(lake.subscribe({"expver": expver}, timeout=0))[-1].position
                    for expver in RUNS
                },
            }
        archive(cluster, release, expected)


if __name__ == "__main__":
    main(sys.argv[1])
