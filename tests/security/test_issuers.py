"""Tokens that come from other tokens, or from the operator's folder, and what ends them."""

import pickle
import re
import shutil
import time
from pathlib import Path

import pytest

import cubelake
from cubelake.security import tokens
from tests.lake import Simulation, eventually


def token_from(admin, subject, role):
    issued = admin.issue_token(subject, role)
    return admin.with_token(issued["token"]), issued["id"]


def works(lake):
    try:
        return bool(lake.status())
    except cubelake.Unauthorized:
        return False


@pytest.fixture(scope="module")
def cluster(make_module_cluster):
    return make_module_cluster(nodes=1, copies=1)


@pytest.mark.parametrize("by", ["id", "subject"])
def test_tokens_end_with_the_admin_who_issued_them(cluster, by):
    lake = cluster.connect()
    leaver, id = token_from(lake, f"leaver-{by}", "admin")
    deputy, _ = token_from(leaver, "deputy", "admin")
    reader, reader_id = token_from(deputy, "reader", "read")
    bystander, _ = token_from(lake, "reader", "read")
    lake.revoke(**{by: id if by == "id" else f"leaver-{by}"})
    assert [*map(works, (leaver, deputy, reader, bystander))] == [False, False, False, True]
    assert {one["id"]: one["revoked"] for one in lake.tokens()["tokens"]}[reader_id]
    returned, _ = token_from(lake, f"leaver-{by}", "admin")
    assert works(token_from(returned, "reader", "read")[0])


def test_a_revocation_can_spare_the_tokens_that_an_admin_issued(cluster, run_cli):
    retired, _ = token_from(cluster.connect(), "retired", "admin")
    reader, _ = token_from(retired, "reader", "read")
    run_cli("token", "revoke", cluster, "--subject", "retired", "--keep-issued")
    assert works(reader) and not works(retired)
    run_cli("token", "revoke", cluster, "--subject", "retired")
    assert not works(reader)


def test_a_pickled_view_only_reads_and_ends_with_its_users_token(cluster):
    lake, run = cluster.connect(), Simulation("k001")
    lake.ingest(run.steps([0, 1]), project="p1")
    admin, id = token_from(lake, "pickler", "admin")
    view = admin.open_dataset({"expver": run.expver})
    pickled = pickle.dumps(view)
    (token,) = {one.decode() for one in re.findall(rb"eyJ[\w-]+\.[\w-]+\.[\w-]{43}", pickled)}
    assert tokens.verify(cluster.config.secret(), token, 0.0).expires < time.time() + 2 * 86400
    with pytest.raises(cubelake.Forbidden):
        lake.with_token(token).withdraw({"expver": run.expver}, "with a pickle's token")
    assert pickle.loads(pickled)["2t"].variable.equals(view["2t"].variable)
    lake.revoke(id=id, keep_issued=True)
    assert not works(lake.with_token(token))


def test_an_operator_whose_token_was_revoked_gets_in_by_deploying(make_cluster, run_cli, tmp_path):
    cluster, hosts, folder = make_cluster(), tmp_path / "hosts.yaml", tmp_path / "federation"
    hosts.write_text("sites: {kestrel: {gateways: [a.test], nodes: [a.test], copies: 1}}")
    other, _ = token_from(cluster.connect(), "other", "admin")
    for _ in range(2):
        shutil.rmtree(folder, ignore_errors=True)
        folder.mkdir()
        shutil.copy(secret := Path(cluster.config.secret_file), folder / "secret")
        run_cli("federation", "init", hosts, folder)
        shutil.copy(folder / "machines" / "a.test" / tokens.FOLDER_TOKEN_ID, secret.parent)
        assert works(operator := other.with_token((folder / "token").read_text()))
        other.revoke(subject="admin", keep_issued=True)
        assert not works(operator)


def test_a_local_lake_whose_admin_was_revoked_gets_a_new_token(make_cluster, run_cli):
    cluster = make_cluster(nodes=1)
    old = cluster.connect()
    said = run_cli("token", "revoke", cluster.folder, "--subject", "admin")
    assert "issued" in said.stdout and not said.stderr
    (cluster.folder / "token").unlink()
    assert works(cluster.up().connect()) and not works(old)


def test_a_gateway_that_missed_a_deploy_refuses_the_folders_earlier_token(make_cluster):
    cluster = make_cluster(nodes=1, gateways=2)
    earlier, named = cluster.connect(), cluster.folder / tokens.FOLDER_TOKEN_ID
    missed, absent = named.read_text(), cluster.names("kestrel", "gateway")[1]
    cluster.kill(absent)
    tokens.write_folder_token(cluster.folder, cluster.config.secret(), 600)
    assert cluster.connect().revoke(subject="admin")["unreached"] == [absent]
    named.write_text(missed)  # as on that gateway's machine
    assert not works(earlier)


def test_tokens_of_unknown_issuer_end_with_any_admin_but_not_with_a_reader(make_cluster):
    cluster = make_cluster(nodes=1)
    lake = cluster.connect()
    older = lake.with_token(tokens.issue(cluster.config.secret(), "spare", "admin", lifetime=600))
    its_own, _ = token_from(older, "helper", "read")
    for subject, role in ("ana", "read"), ("retired", "admin"), ("eve", "admin"):
        assert works(older) and works(its_own)
        token_from(lake, subject, role)
        lake.revoke(subject=subject, keep_issued=subject == "retired")
    assert [*map(works, (older, its_own, lake))] == [False, False, True]


def test_the_operators_mirror_outlasts_a_deploy_but_not_the_secret(make_cluster):
    cluster = make_cluster(sites=["kestrel", "orca"], nodes=1, copies=1)

    def deploy():
        tokens.write_folder_token(cluster.folder, cluster.config.secret(), 600)
        return cluster.connect("orca")

    def is_stopped(lake):
        return "revoked" in (lake.mirrors("orca")[0].trouble or "")

    cluster.connect("orca").revoke(subject="admin")
    deploy().mirror({"expver": "0001"}, "orca")
    assert not is_stopped(deploy())
    cluster.kill(*cluster.names())
    Path(cluster.config.secret_file).write_bytes(tokens.new_secret())
    tokens.write_folder_token(cluster.folder, cluster.config.secret(), 600)
    assert is_stopped(cluster.up().connect("orca"))


def test_older_tokens_end_with_a_subject_whose_role_is_no_longer_known(make_cluster):
    cluster = make_cluster(nodes=1, copies=1)
    lake = cluster.connect()
    older = lake.with_token(tokens.issue(cluster.config.secret(), "spare", "admin", lifetime=600))
    lake.issue_token("eve", "read", lifetime="1s")
    eventually(lambda: all(one["subject"] != "eve" for one in lake.tokens()["tokens"]))
    lake.revoke(subject="eva")
    lake.revoke(subject="eve", keep_issued=True)
    assert works(older)
    lake.revoke(subject="eve")
    assert not works(older)


def test_older_tokens_end_with_an_admin_whose_own_token_has_expired(make_cluster):
    cluster = make_cluster(nodes=1, copies=1)
    lake = cluster.connect()
    older = lake.with_token(tokens.issue(cluster.config.secret(), "spare", "admin", lifetime=600))
    eve = lake.issue_token("eve", "admin", lifetime="1s")
    eventually(lambda: eve["id"] not in str(lake.tokens()), 20)
    lake.issue_token("bo", "read")  # This drops the expired entry.
    assert works(older)
    lake.revoke(subject="eve")
    assert not works(older)


def test_older_tokens_end_with_an_admin_who_is_known_only_as_an_issuer(make_cluster):
    cluster = make_cluster(nodes=1, copies=1)
    lake, secret = cluster.connect(), cluster.config.secret()
    older, eve = (
        lake.with_token(tokens.issue(secret, name, "admin", lifetime=600))
        for name in ("spare", "eve")
    )
    issued = eve.issue_token("bo", "read", lifetime="1s")
    eventually(lambda: issued["id"] not in str(lake.tokens()), 20)
    assert works(older)
    lake.revoke(subject="eve")
    assert not works(older)
