"""The check must catch the bugs that only real processes can have. bugs/ plants them.

Each is certain to show once everything is read back. Those that show by chance are planted in the
simulator, where a seed repeats.
"""

import os
from pathlib import Path

import pytest

from checks.promises import record
from checks.promises.judge import History, Promise, judge
from checks.promises.local import add_censuses
from checks.promises.workload import run_workload
from checks.promises.workload.clients import Target
from checks.promises.workload.sweep import sweep

SECONDS = 15


@pytest.fixture
def check_with(make_cluster, tmp_path):
    def check(bug, *, large=False, **shape):
        cluster = make_cluster(sites=("kestrel",), start=False, **shape)
        paths = [str(Path(__file__).with_name("bugs")), os.environ.get("PYTHONPATH")]
        environment = {"PLANTED_BUG": bug, "PYTHONPATH": os.pathsep.join(filter(None, paths))}
        cluster.start(*cluster.names(), env=environment)
        target = Target(str(cluster.folder))
        run_workload(target, tmp_path, seed=1, seconds=SECONDS, analysts=8, large_fields=large)
        sweep(target, tmp_path)
        disks = {name: cluster.data(name) for name in cluster.names(role="node")}
        add_censuses(tmp_path, disks, patience=0)
        verdict = judge(History(record.load(tmp_path)))
        print(verdict)
        return {(finding.promise, finding.rule) for finding in verdict.findings}

    return check


def test_exact(check_with):
    assert (Promise.EXACT, "values differ from ecCodes") in check_with("misround_decoded_fields")


def test_large_fields_are_exact(check_with):
    found = check_with("spoil_large_fields", large=True)
    assert (Promise.EXACT, "values differ from ecCodes") in found


def test_space_comes_back(check_with):
    settings = {"abandon_after": 3, "seal_after": 1}
    found = check_with("keep_remains_of_deleted_files", settings=settings)
    assert (Promise.EXPIRY, "space does not come back") in found
    assert (Promise.EXPIRY, "files of a volume outlive its fields") in found
    assert (Promise.EXPIRY, "dead messages stay in a stripe") in found
