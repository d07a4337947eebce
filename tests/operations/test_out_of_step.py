"""A gateway that has missed something serves nothing until it has caught up."""

import http.client
import json
import sqlite3
import time
from contextlib import closing

import pytest

from cubelake import Timeouts
from cubelake.catalog.entries import decode_entry
from cubelake.catalog.log.stalls import LONGEST_GAP
from cubelake.catalog.records import NoteEdition
from cubelake.config import save_config
from cubelake.errors import BadRequest, Forbidden, Unauthorized, Unavailable
from cubelake.host.file_systems import IN_LOCAL_CLUSTER
from cubelake.protocol.api import Access
from tests.lake import Simulation, eventually

FIRST, SECOND = "kestrel-gateway-1", "kestrel-gateway-2"
RUN = Simulation()


def restart_with_own_config(cluster, gateway, config):
    """As on a machine of its own. Returns the file."""
    cluster.stop(gateway)
    save_config(config, path := cluster.folder / f"{gateway}.yaml")
    command = ["cubelake", "serve", str(path), gateway]
    cluster.processes.spawn(gateway, command, {IN_LOCAL_CLUSTER: "1"})
    return path


@pytest.fixture(scope="module")
def health(ask):
    def status(cluster, gateway):
        try:
            return ask(cluster, gateway, "GET", "/v1/health").status
        except OSError:
            return None

    return status


def download(ask, cluster, gateway, days):
    return ask(cluster, gateway, "POST", "/v1/download", {"request": RUN.request(days)})


def test_a_gateway_that_missed_a_new_site_answers_nothing_without_it(make_cluster, ask):
    cluster = make_cluster(nodes=1)
    cluster.connect().ingest(RUN.steps([0]))
    own = restart_with_own_config(cluster, FIRST, cluster.config)
    cluster.wait_ready(FIRST)
    cluster.configure(sites=["orca"], nodes=1, gateways=1)
    cluster.start(*cluster.names("orca"), wait=False)
    eventually(lambda: b"the site orca" in ask(cluster, FIRST, "GET", "/v1/health").content)
    assert ask(cluster, FIRST, "GET", "/v1/health").status == 503
    order = {"selector": {"expver": RUN.expver}, "reason": "wrong"}
    for refused in (
        download(ask, cluster, FIRST, [0]),
        ask(cluster, FIRST, "POST", "/v1/withdrawals", order),
    ):
        assert refused.status == 503 and b"the site orca" in refused.content
    assert ask(cluster, FIRST, "GET", "/v1/status").status == 200

    save_config(cluster.config, own)
    eventually(lambda: download(ask, cluster, FIRST, [0]).status == 200)


def test_a_gateway_learns_from_the_catalog_of_a_site_that_it_missed(make_cluster, ask, health):
    cluster = make_cluster(nodes=1, gateways=2)
    before = cluster.config
    cluster.stop(SECOND)
    cluster.configure(sites=["orca"], nodes=1, gateways=1)
    index = cluster.call("GET", "/v1/status")["catalog"]["index"]
    cluster.reload()
    eventually(lambda: FIRST in editions_with(cluster, "orca", index))
    cluster.stop(FIRST)
    restart_with_own_config(cluster, SECOND, before)
    eventually(lambda: health(cluster, SECOND))
    eventually(lambda: b"the site orca" in download(ask, cluster, SECOND, [0]).content)


def editions_with(cluster, site, after):
    """The gateways that have noted that site in the catalog."""
    return {n.gateway for n in notes_of_editions(cluster, after) if site in n.edition.revisions}


def notes_of_editions(cluster, after=0):
    with closing(sqlite3.connect(cluster.config.sites["kestrel"].sqlite)) as database:
        query = "SELECT entry FROM entries, state WHERE number > ? AND number <= shown"
        entries = database.execute(query, (after,)).fetchall()
    return [one for (e,) in entries for one in decode_entry(e) if isinstance(one, NoteEdition)]


def test_a_new_site_opens_no_run_before_it_has_reached_the_others(make_cluster):
    cluster = make_cluster(nodes=1)
    outsider = cluster.connect().issue_token("outsider", "read")["token"]
    cluster.connect().ingest(RUN.steps([0]), project="p1")
    cluster.stop(FIRST)
    cluster.configure(sites=["orca"], nodes=1, gateways=1)
    cluster.start(*cluster.names("orca"))
    with pytest.raises(Unavailable, match="name the `project`"):
        cluster.connect("orca", timeouts=Timeouts(retry=0)).ingest(RUN.steps([1]))
    cluster.start(FIRST)
    (access,) = cluster.connect("orca").ingest(RUN.steps([1])).access.values()
    assert access == Access("p1", open=False)
    assert not cluster.connect("orca", token=outsider).simulations().simulations


def test_a_gateway_without_nodes_or_catalog_says_so(make_cluster, ask, health):
    cluster = make_cluster(nodes=1)
    cluster.kill("kestrel-node-1")
    eventually(lambda: health(cluster, FIRST) == 503)
    refused = ask(cluster, FIRST, "GET", "/v1/simulations")
    assert refused.status == 503 and b"none of the site's nodes" in refused.content

    cluster.kill(FIRST)
    cluster.start(FIRST, wait=False)
    eventually(lambda: health(cluster, FIRST) == 503)
    assert b"cubelake_catalog_available 0" in ask(cluster, FIRST, "GET", "/metrics").content
    assert ask(cluster, FIRST, "GET", "/metrics", token="forged").status == 401


@pytest.fixture(scope="module")
def cluster(make_module_cluster):
    return make_module_cluster(sites=["kestrel", "orca"], gateways=2, nodes=1)


def kept_connection(cluster, gateway):
    section = cluster.config.locate(gateway).section
    connection = http.client.HTTPConnection(section.host, section.port, timeout=120)
    connection.request("GET", "/v1/health")
    connection.getresponse().read()
    return connection


def test_a_paused_gateway_refuses_a_token_that_was_revoked_meanwhile(cluster, ask):
    token = cluster.connect().issue_token("bob", "admin")["token"]
    calls = [("POST", "/v1/admin/tokens", json.dumps({"subject": "bob2", "role": "admin"}))]
    calls += [("GET", "/v1/simulations", None), ("GET", "/v1/admin/tokens", None)]
    connections = [kept_connection(cluster, SECOND) for _ in calls]
    cluster.pause(SECOND)
    try:
        assert (
            ask(cluster, FIRST, "POST", "/v1/admin/revocations", {"subject": "bob"}).status == 200
        )
        eventually(lambda: not is_linked(ask, cluster, SECOND))
        for connection, call in zip(connections, calls, strict=True):
            connection.request(*call, {"Authorization": f"Bearer {token}"})
    finally:
        cluster.resume(SECOND)
    assert {connection.getresponse().status for connection in connections} <= {401, 503}
    cluster.wait_ready(SECOND)


def test_calls_that_waited_at_a_paused_gateway_wait_until_it_has_caught_up(cluster):
    connections = [kept_connection(cluster, SECOND) for _ in range(4)]
    cluster.pause(SECOND)
    try:
        time.sleep(LONGEST_GAP + 0.5)  # so that it doubts its catalog
        for connection in connections:
            wish = json.dumps({"subject": "patient", "role": "read"})
            token = {"Authorization": f"Bearer {cluster.token}"}
            connection.request("POST", "/v1/admin/tokens", wish, token)
    finally:
        cluster.resume(SECOND)
    answers = [connection.getresponse() for connection in connections]
    assert [one.read() for one in answers if one.status != 200] == []
    cluster.wait_ready(SECOND)


def is_linked(ask, cluster, gateway):
    links = ask(cluster, FIRST, "GET", "/v1/status").json()["links"]
    return any(link["up"] for link in links if link["gateway"] == gateway)


def test_an_upload_that_ends_after_its_token_was_revoked_saves_nothing(cluster, ask):
    token = cluster.connect().issue_token("model", "write", site="kestrel")["token"]

    def body():
        yield RUN.steps([0])
        eventually(lambda: cluster.call("GET", "/v1/status")["ingest_lag"] > 0)
        assert ask(cluster, FIRST, "POST", "/v1/admin/revocations", {"subject": "model"}).json()

    assert ask(cluster, FIRST, "POST", "/v1/ingest", body(), token=token).status == 401
    answer = cluster.connect().download(RUN.request([0]), partial=True)
    assert answer.missing and not answer.messages()


def test_a_sites_admin_is_told_of_a_token_that_it_cannot_revoke(cluster):
    admin = cluster.connect("kestrel")
    local = admin.with_token(admin.issue_token("local", "admin", site="kestrel")["token"])
    foreign = admin.issue_token("eve", "read")
    for named in {"id": foreign["id"]}, {"subject": "eve"}:
        with pytest.raises(Forbidden, match="Nothing was revoked"):
            local.revoke(**named)
    own = local.issue_token("eve", "read")["token"]
    local.revoke(subject="eve")
    with pytest.raises(Unauthorized, match="revoked"):
        admin.with_token(own).ls()


def test_a_member_who_names_no_project_opens_nothing(cluster):
    admin, slipped, parted = cluster.connect("kestrel"), Simulation("slip"), Simulation("part")
    token = admin.issue_token("member", "write", site="kestrel", projects=["p1"])["token"]
    member = admin.with_token(token)
    with pytest.raises(BadRequest, match="name the `project`"):
        member.ingest(slipped.steps([0]))
    for day, project in enumerate(["-", None]):
        (access,) = member.ingest(slipped.steps([day]), project=project).access.values()
        assert access == Access()

    cluster.stop(*cluster.names("orca", "gateway"))
    hasty = cluster.connect("kestrel", timeouts=Timeouts(retry=0)).with_token(token)
    with pytest.raises(Unavailable, match="name the `project`"):
        hasty.ingest(parted.steps([0]))
    (name,) = member.ingest(parted.steps([0]), project="p1").access
    cluster.start(*cluster.names("orca", "gateway"))
    private = [Access("p1", open=False)]
    eventually(lambda: member.simulations(name=name).simulations[0].access == private)


def test_a_revocation_ends_a_token_from_a_site_that_had_not_heard_of_it(cluster, ask):
    """That site's clocks may have been ahead, so the token may well have come first."""
    kestrel, orca = cluster.names("kestrel", "gateway"), cluster.names("orca", "gateway")
    cluster.stop(*orca)
    assert cluster.connect("kestrel").revoke(subject="ana")["unreached"] == ["orca"]
    cluster.stop(*kestrel)
    cluster.start(*orca)
    token = cluster.connect("orca").issue_token("ana", "read")["token"]
    cluster.start(*kestrel)
    eventually(lambda: ask(cluster, orca[0], "GET", "/v1/sites", token=token).status == 401)
    anew = cluster.connect("orca").issue_token("ana", "read")["token"]
    assert ask(cluster, FIRST, "GET", "/v1/sites", token=anew).status == 200
