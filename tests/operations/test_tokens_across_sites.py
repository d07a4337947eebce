"""What one site knows of the tokens that another has issued or revoked."""

import time

import pytest

from checks.promises.faults.clocks import Clocks
from tests.lake import eventually
from tests.operations.test_missed_deploys import ORCA, install, soon
from tests.operations.test_out_of_step import FIRST

SITES = ["kestrel", "orca"]


@pytest.fixture
def after_a_jump(make_cluster, tmp_path):
    """A lake with many revocations. That of ana was made while Kestrel's clocks were ahead."""
    cluster, clocks = make_cluster(sites=SITES, nodes=1), Clocks(tmp_path / "clocks")
    names = cluster.names("kestrel")
    cluster.kill(*names)
    cluster.start(*names, env=clocks.environment("kestrel"))
    lake = cluster.connect("kestrel")

    def shift(seconds):
        clocks.shift("kestrel", seconds)
        eventually(lambda: abs(lake.status()["clock_jump"] - seconds) < 600)

    for number in range(60):
        lake.revoke(subject=f"leaver-{number}")
    shift(86400)
    lake.revoke(subject="ana")
    shift(0)
    return cluster


def test_a_site_hears_of_a_second_revocation_when_its_link_returns(after_a_jump, ask):
    cluster, lake = after_a_jump, after_a_jump.connect("kestrel")
    token = lake.issue_token("ana", "read")["token"]
    time.sleep(4)  # The sites come to agree.
    cluster.links.cut(*SITES)
    assert lake.revoke(subject="ana")["unreached"] == ["orca"]
    cluster.links.heal(*SITES)
    assert soon(lambda: ask(cluster, ORCA, "GET", "/v1/sites", token=token).status == 401, 10)


def test_a_new_token_works_at_a_site_that_has_not_heard_of_it(after_a_jump, ask):
    after_a_jump.links.cut(*SITES)
    token = after_a_jump.connect("kestrel").issue_token("ana", "read")["token"]
    assert ask(after_a_jump, ORCA, "GET", "/v1/sites", token=token).status == 200


def test_a_new_token_works_at_a_site_that_has_missed_a_revocation_too(after_a_jump, ask):
    lake = after_a_jump.connect("kestrel")
    eventually(lambda: not lake.revoke(subject="ana")["unreached"])
    after_a_jump.links.cut(*SITES)
    lake.revoke(subject="ana")
    token = lake.issue_token("ana", "read")["token"]
    assert ask(after_a_jump, ORCA, "GET", "/v1/sites", token=token).status == 200


def test_a_token_of_a_removed_site_is_listed_while_it_works(make_cluster, ask):
    cluster = make_cluster(sites=SITES, nodes=1)
    before, after = cluster.config, cluster.config
    token = cluster.connect("orca").issue_token("ana", "admin")["token"]
    cluster.kill(*cluster.names("orca"))
    del after.sites["orca"]
    install(cluster, after)
    ask(cluster, FIRST, "POST", "/v1/admin/reload", {})
    listed = ask(cluster, FIRST, "GET", "/v1/admin/tokens").json()["tokens"]
    works = ask(cluster, FIRST, "GET", "/v1/sites", token=token).status == 200
    install(cluster, before)  # So that all of the cluster is found when it is stopped.
    assert [one["subject"] for one in listed] == ["ana"] and works


def test_a_token_that_was_issued_behind_a_cut_is_soon_listed_everywhere(make_cluster):
    cluster = make_cluster(sites=SITES, nodes=1)
    kestrel, orca = map(cluster.connect, SITES)
    cluster.links.cut(*SITES)
    issued = kestrel.issue_token("ana", "read")["id"]

    def is_listed_without_kestrel():
        cluster.links.heal(*SITES)
        time.sleep(3)
        cluster.links.cut(*SITES)
        return issued in [one["id"] for one in orca.tokens()["tokens"]]

    eventually(is_listed_without_kestrel)
