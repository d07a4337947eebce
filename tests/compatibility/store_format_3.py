"""Stores a small cluster with what format 3 added, for later releases to read.

Commit d38b8de wrote the file `format-3`, which must never be replaced. The format has gained
fields since, and `python -m tests.compatibility.store_format_3` writes `format-3-later`.
Once that is released too, give the next one a new name.
"""

import tempfile

from cubelake.local import LocalCluster
from tests import gribs
from tests.compatibility.store_a_cluster import SITE, archive, ingest
from tests.compatibility.store_format_2 import days, fill
from tests.lake import Simulation

ARCHIVE, LATER_ARCHIVE, SUBJECT = "format-3", "format-3-later", "bea"
FIRST_JOB, SECOND_JOB, CORRECTION = (Simulation("0005", seed=seed) for seed in range(3))
DEEP = Simulation("0006", nside=2)
DEEP_DAYS = 96


def floats():
    return [
        gribs.message({"expver": "0007", "step": 6 * n}, packing="grid_ieee", bits=32, seed=n)
        for n in range(16)
    ]


def write_attempts(lake):
    live = ingest(lake, days(FIRST_JOB, range(4)), stream="jobs", attempt=1)[:4]
    live += ingest(lake, days(SECOND_JOB, range(2, 5)), stream="jobs", attempt=2)[2:]
    live += ingest(lake, days(CORRECTION, [2]), stream="jobs", replace=True)
    lake.withdraw(SECOND_JOB.request([4]), reason="a slip")
    lake.reinstate(SECOND_JOB.request([4]))
    return live


def write_more(lake):
    """Returns the messages that stay readable."""
    live = write_attempts(lake) + ingest(lake, floats(), stream="floats")
    for start in range(0, DEEP_DAYS, 32):  # Each becomes a stripe, and these are merged.
        live += ingest(lake, [DEEP.field(start + day) for day in range(32)], stream="deep")
        lake.seal()
    lake.declare({"expver": DEEP.expver}, "date=19900102/to/19900102, every=12h")
    lake.issue_token(SUBJECT, "read", lifetime="3650d")
    return live


def main():
    with tempfile.TemporaryDirectory() as scratch:
        with LocalCluster(scratch).up(sites=[SITE], gateways=1, nodes=5) as cluster:
            expected = fill(cluster, write_more(cluster.connect()))
        archive(cluster, LATER_ARCHIVE, expected)


if __name__ == "__main__":
    main()
