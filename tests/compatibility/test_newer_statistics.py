"""While a site runs the last release, a statistic that it would get wrong is refused."""

import subprocess
from pathlib import Path

import pytest

from checks.upgrade import BOX, RELEASES, SITES, configure, field, request, running
from cubelake.errors import BadRequest
from tests.lake import eventually

NEWER = [
    "running-2-max",
    "2d-mean",
    {"time": "max", "period": "month", "whole_only": True},
    {"time": {"2t": "max"}, "period": "day"},
    {"time": "spells", "above": 280, "min_length": 2, "period": "all"},
    {"time": "count", "above": "p90", "baseline": "19900101/to/19900131", "period": "all"},
]


def test_either_site_refuses(make_cluster, tmp_path):
    known = ["git", "cat-file", "-e", RELEASES[4]]
    if subprocess.run(known, cwd=Path(__file__).parent, capture_output=True).returncode:
        pytest.skip("the release is built from the repository's history, which this copy lacks")
    cluster, earlier, (new, old) = make_cluster(start=False), running(4, tmp_path), SITES
    configure(cluster, earlier, sites=SITES, nodes=3)
    cluster.start(*cluster.names(site=old), env=earlier, wait=False)
    cluster.start(*cluster.names(site=new))
    lakes = [cluster.connect(site) for site in SITES]
    lakes[1].ingest([field("0001", day) for day in range(34)], old)
    assert lakes[1].status(old)["catalog"]["format"] == 4
    asked = request("0001", 34) | {"feature": BOX}
    for lake in lakes:
        eventually(lambda lake=lake: not lake.extract(asked, True, reduce="overall-max").partial)
        for reduce in NEWER:
            with pytest.raises(BadRequest, match=f"upgrade of {old}|reduce"):
                lake.extract(asked, True, reduce=reduce)
