"""Listings and `settle` agree with what requests get."""

import pytest

import cubelake
from cubelake.security import tokens


def test_tokens_of_a_replaced_secret_are_not_listed_as_valid(make_cluster):
    cluster = make_cluster(nodes=1, copies=1)
    token = cluster.connect().issue_token("ana", "read")["token"]
    cluster.down()
    (cluster.folder / "secret").write_bytes(tokens.new_secret())
    admin = tokens.issue(cluster.config.secret(), "admin", "admin", lifetime=600)
    (cluster.folder / "token").write_text(admin)
    lake = cluster.up().connect()
    with pytest.raises(cubelake.Unauthorized):
        lake.with_token(token).ls()
    lake.issue_token("bo", "read")
    assert [one["subject"] for one in lake.tokens()["tokens"] if not one["revoked"]] == ["bo"]


def test_settle_does_not_return_while_a_node_is_paused(make_cluster, run_cli):
    cluster = make_cluster(settings={"silence": 60})
    run_cli("settle", cluster)
    cluster.pause("kestrel-node-3")
    try:
        assert run_cli("settle", cluster, "--timeout", 6, check=False).returncode
    finally:
        cluster.resume("kestrel-node-3")
