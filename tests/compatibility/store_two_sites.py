"""Stores two sites with restarts, corrections, withdrawals, copies and waiting parts.

Commit 69555ef5, the release of format 3, wrote the file, which must never be replaced.
Each history is there twice: once in a checkpoint, and once in the log that follows it.
"""

import tempfile

from cubelake.local import LocalCluster
from tests.compatibility.store_a_cluster import FAR, archive, digest
from tests.lake import Simulation, eventually

ARCHIVE, SITES = "69555ef5", ("kestrel", "lynx")
RUNS = ("chkp", "tail")  # their `expver`
SETTINGS = {"abandon_after": 1e10}  # The parts must wait for whoever opens the lake.


def jobs(expver):
    """The first job, its restart, and whoever corrects that."""
    return [Simulation(expver, nside=2, seed=seed) for seed in range(3)]


def readable(lake, expver, **more):
    """The digest of each field that can be read, by site."""
    found = {}
    for site in SITES:
        request = Simulation(expver).request(range(12), site=site)
        messages = lake.download(request, partial=True, **more).messages()
        found[site] = sorted(map(digest, messages))
    return found


def write_history(lake, expver):
    """Returns a snapshot after each call, with what it read."""
    (first, second, mender), terms = jobs(expver), {"stream": expver, "expires": FAR}
    calls = [
        lambda: lake.ingest(first.steps(range(6)), "kestrel", attempt=1, **terms),
        lambda: lake.copy(first.request([0, 1]), "lynx", FAR),
        lambda: lake.ingest(second.steps([4]), "lynx", attempt=2, supersede=True, **terms),
        lambda: lake.ingest(second.steps(range(5, 9)), "lynx", attempt=2, **terms),
        lambda: lake.ingest(mender.steps([2], ["2t"]), "kestrel", replace=True, **terms),
        lambda: lake.withdraw(first.request([3]), "a whole step"),
        lambda: lake.withdraw(second.request([6], ["msl"]), "one field"),
        lambda: lake.withdraw(second.request([7]), "a slip"),
        lambda: lake.reinstate(second.request([7])),
        lambda: lake.ingest(second.steps([9], ["2t"]), "lynx", attempt=2, part=0, of=2, **terms),
    ]
    snapshots = []
    for call in calls:
        call()
        snapshot = lake.download(first.request([0])).snapshot
        snapshots.append([snapshot, readable(lake, expver, as_of=snapshot)])
    return snapshots


def checkpoint(cluster, site):
    lake, node = cluster.connect(site), cluster.names(site, role="node")[0]
    written = lake.status()["catalog"]["index"]
    cluster.stop(node)  # A node's restart brings on a checkpoint.
    cluster.start(node)
    eventually(lambda: lake.status()["catalog"]["checkpoint"] >= written)


def main():
    with tempfile.TemporaryDirectory() as scratch:
        with LocalCluster(scratch).up(sites=SITES, gateways=1, settings=SETTINGS) as cluster:
            lake, expected = cluster.connect(), {"fields": {}, "snapshots": {}, "positions": {}}
            for expver in RUNS:
                expected["snapshots"][expver] = write_history(lake, expver)
                expected["fields"][expver] = readable(lake, expver)
                events = lake.subscribe({"expver": expver}, timeout=0)
                expected["positions"][expver] = [event.position for event in events]
                for site in SITES if expver == RUNS[0] else ():
                    checkpoint(cluster, site)
        archive(cluster, ARCHIVE, expected)


if __name__ == "__main__":
    main()
