"""How far restarts and reinstatements reach between sites."""

import contextlib

import pytest

import cubelake
from tests.lake import Simulation, eventually


def known_to_fail(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


@pytest.fixture(scope="module")
def lake(make_module_cluster):
    shape = {"sites": ["orca", "lynx"], "nodes": 1, "copies": 1}
    lake = make_module_cluster(**shape, settings={"silence": 10, "site_deadline": 30}).connect()
    eventually(lambda: all(link["up"] for link in lake.status()["links"]))
    return lake


@known_to_fail("a restart acts at every site, whichever the token may write")
def test_a_restart_hides_nothing_at_a_site_that_its_token_may_not_write(lake):
    run = Simulation("r001")
    lake.ingest(run.steps([0, 1]), "lynx")
    writer = lake.with_token(lake.issue_token("model", "write", "orca")["token"])
    with contextlib.suppress(cubelake.Forbidden):
        writer.ingest(Simulation("r001", seed=1).steps([0]), "orca", supersede=True)
    assert not lake.download(run.request([1]), partial=True).partial


def test_a_job_moves_and_corrects_its_copies_with_a_token_for_one_site(lake):
    old, new, fixed = (Simulation("r003", seed=seed) for seed in range(3))
    orca, lynx = (
        lake.with_token(lake.issue_token(f"model-at-{site}", "write", site)["token"])
        for site in ("orca", "lynx")
    )
    lynx.ingest(old.steps([0, 1]), "lynx")
    orca.ingest(new.steps([0]), "orca", supersede=True)
    assert not lake.download(old.request([1]), partial=True)
    lynx.copy({"expver": old.expver}, "lynx")
    orca.ingest(fixed.steps([0]), "orca", replace=True)
    fixed.check_readable(lake, [0])


def test_reinstating_at_one_site_brings_back_no_version_that_another_has_replaced(lake):
    bad, good = Simulation("r002"), Simulation("r002", seed=1)
    lake.ingest(bad.steps([0]), "orca")
    lake.withdraw(bad.request([0]), "wrong")
    lake.ingest(good.steps([0]), "lynx")
    lake.withdraw(good.request([0]), "for now")
    with contextlib.suppress(cubelake.NotFound, cubelake.Conflict):
        lake.reinstate(bad.request([0]), site="orca")
    assert bad.field(0) not in bytes(lake.download(bad.request([0]), partial=True))
