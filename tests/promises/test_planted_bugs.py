"""The check must catch bugs that are planted in real processes. bugs/ plants them.

Bugs that cannot hide each other share a run. The simulator's tests plant each of those alone.
"""

import os
import threading
from pathlib import Path

import pytest

from checks.promises import record
from checks.promises.bugs import BUGS, RULES
from checks.promises.judge import History, Promise, judge
from checks.promises.local import add_censuses
from checks.promises.workload import fields, run_workload
from checks.promises.workload.clients import Target
from checks.promises.workload.sweep import sweep

SECONDS = 15
PATHS = [str(Path(__file__).with_name("bugs")), str(Path(__file__).parents[2])]
TOGETHER = [
    "expire_kept_steps_early swallow_backfills keep_the_old_run suggest_a_projects_keys",
    "read_a_stale_catalog repeat_an_event prefer_the_first_grid follow_site_by_site",
    "keep_withdrawn_steps ignore_as_of",
]
ACROSS_A_CUT = "keep_quiet_about_lost_sites"


@pytest.fixture
def check_with(make_cluster, tmp_path):
    def check(bugs, *, sites=("kestrel",), large=False, cut_after=None, **shape):
        cluster = make_cluster(sites=sites, start=False, **shape)
        paths = filter(None, [*PATHS, os.environ.get("PYTHONPATH")])
        environment = {"PLANTED_BUGS": bugs, "PYTHONPATH": os.pathsep.join(paths)}
        cluster.start(*cluster.names(), env=environment)
        target = Target(str(cluster.folder))
        if cut_after:
            (cut := threading.Timer(cut_after, cluster.links.cut, sites)).start()
        run_workload(target, tmp_path, seed=1, seconds=SECONDS, analysts=8, large_fields=large)
        if cut_after:
            cut.join()
        else:
            sweep(target, tmp_path)
            disks = {name: cluster.data(name) for name in cluster.names(role="node")}
            add_censuses(tmp_path, disks, patience=0)
        verdict = judge(History(record.load(tmp_path)))
        print(verdict)
        return {(finding.promise, finding.rule) for finding in verdict.findings}

    return check


@pytest.mark.parametrize("bugs", TOGETHER)
def test_a_bug_against_each_promise(check_with, bugs):
    assert sorted(" ".join([*TOGETHER, ACROSS_A_CUT]).split()) == sorted(BUGS)
    found = check_with(bugs, sites=("kestrel", "orca"), gateways=2)
    assert not [bug for bug in bugs.split() if RULES[BUGS[bug]] not in found]


def test_never_silently_incomplete(check_with):
    found = check_with(ACROSS_A_CUT, sites=("kestrel", "orca"), gateways=2, cut_after=5)
    assert RULES[BUGS[ACROSS_A_CUT]] in found


def test_exact(check_with, monkeypatch):
    """Only ecCodes decodes JPEG, and writers draw it too seldom for every short run to have it."""
    monkeypatch.setattr(fields, "PACKINGS", (*fields.PACKINGS, *["grid_jpeg"] * 30))
    monkeypatch.setattr(fields, "SMALL_GRIDS", ("regular",))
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
