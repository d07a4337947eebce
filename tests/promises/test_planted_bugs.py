"""The check must catch a bug against each promise. bugs/sitecustomize.py plants them."""

import os
import threading
from pathlib import Path

import pytest

from checks.promises import record
from checks.promises.bugs import BUGS, RULES
from checks.promises.judge import History, Promise, judge
from checks.promises.local import add_censuses
from checks.promises.workload import run_workload
from checks.promises.workload.clients import Target
from checks.promises.workload.sweep import sweep

SECONDS = 15
ROOT = Path(__file__).parents[2]


@pytest.fixture
def check_with(make_cluster, tmp_path):
    def check(bug, *, sites=("kestrel",), cut_after=None, census=False, large=False, **shape):
        cluster = make_cluster(sites=sites, start=False, **shape)
        paths = [str(Path(__file__).with_name("bugs")), str(ROOT), os.environ.get("PYTHONPATH")]
        environment = {"PLANTED_BUG": bug, "PYTHONPATH": os.pathsep.join(filter(None, paths))}
        cluster.start(*cluster.names(), env=environment)
        if cut_after:
            (cut := threading.Timer(cut_after, cluster.links.cut, sites)).start()
        target = Target(str(cluster.folder))
        run_workload(target, tmp_path, seed=1, seconds=SECONDS, analysts=8, large_fields=large)
        if cut_after:
            cut.join()
        if census:
            sweep(target, tmp_path)
            disks = {name: cluster.data(name) for name in cluster.names(role="node")}
            add_censuses(tmp_path, disks, patience=0)
        verdict = judge(History(record.load(tmp_path)))
        print(verdict)
        return {(finding.promise, finding.rule) for finding in verdict.findings}

    return check


def test_saved(check_with):
    assert (Promise.SAVED, "a step expires early") in check_with("expire_kept_steps_early")


def test_exact(check_with):
    assert (Promise.EXACT, "values differ from ecCodes") in check_with("misround_decoded_fields")


def test_large_fields_are_exact(check_with):
    found = check_with("spoil_large_fields", large=True)
    assert (Promise.EXACT, "values differ from ecCodes") in found


def test_snapshot(check_with):
    found = check_with("read_a_stale_catalog", gateways=4, settings={"heartbeat": 2, "silence": 8})
    assert (Promise.SNAPSHOT, "a step acknowledged earlier is called absent") in found


def test_exactly_once(check_with):
    assert (Promise.EXACTLY_ONCE, "a step is announced again") in check_with("repeat_an_event")


def test_never_silently_incomplete(check_with):
    found = check_with("keep_quiet_about_lost_sites", sites=("kestrel", "orca"), cut_after=5)
    assert (Promise.NEVER_SILENT, "a key is neither delivered nor listed") in found


def test_two_grids_are_never_chosen_between(check_with):
    rule = "one of two fields that fit is chosen without a word"
    assert (Promise.NEVER_SILENT, rule) in check_with("prefer_the_first_grid")


@pytest.mark.parametrize("bug", BUGS)
def test_simulations(check_with, bug):
    found = check_with(bug, sites=("kestrel", "orca"))
    assert RULES[BUGS[bug]] in {rule for _, rule in found}


def test_space_comes_back(check_with):
    settings = {"abandon_after": 3, "seal_after": 1}
    found = check_with("keep_remains_of_deleted_files", census=True, settings=settings)
    assert (Promise.EXPIRY, "space does not come back") in found
    assert (Promise.EXPIRY, "files of a volume outlive its fields") in found
    assert (Promise.EXPIRY, "dead messages stay in a stripe") in found
