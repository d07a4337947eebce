"""Rights that outlast what should have ended them."""

import pytest

import cubelake
from cubelake import grib
from cubelake.security import tokens
from tests.as_a_user import attempt, open_bug
from tests.cluster.failures.test_after_a_rescue import PRIVATE, lose_entries, outsider
from tests.cluster.failures.test_rescue import GATEWAY, RUN, settled_index
from tests.lake import eventually
from tests.provider import SCOPE, Provider
from tests.security.test_issuers import token_from, works


@open_bug(1835, is_race=True)
def test_found_messages_stay_private_without_the_lines_between_them(
    make_cluster, run_cli, tmp_path
):
    cluster = make_cluster(sites=["kestrel", "orca"], settings={"sealing": False})
    lake = cluster.connect("kestrel")
    eventually(lambda: lake.ingest(RUN.steps([0]), project="p1"))
    cluster.links.cut("kestrel", "orca")
    index = settled_index(lake)
    lake.ingest(PRIVATE.steps([0]), project="p1")
    lose_entries(cluster, index)
    run_cli("rescue", cluster.config_path, GATEWAY, "--accept-loss", found := tmp_path / "found")
    cluster.start(*cluster.names("orca"))
    orca = cluster.connect("orca")
    writer = orca.with_token(orca.issue_token("bo", "write", "orca")["token"])
    bare = list(grib.scan(b"".join(path.read_bytes() for path in found.iterdir())))
    if not isinstance(attempt(lambda: writer.ingest(bare)), cubelake.CubelakeError):
        assert not outsider(orca).download(PRIVATE.request([0]), partial=True).messages()


@open_bug(1839, is_race=True)
def test_older_tokens_end_with_an_admin_whose_own_token_has_expired(make_cluster):
    cluster = make_cluster(nodes=1, copies=1)
    lake = cluster.connect()
    older = lake.with_token(tokens.issue(cluster.config.secret(), "spare", "admin", lifetime=600))
    eve = lake.issue_token("eve", "admin", lifetime="1s")
    eventually(lambda: eve["id"] not in str(lake.tokens()), 20)
    lake.revoke(subject="eve")
    assert not works(older)


@open_bug(1840)
def test_issued_tokens_end_when_their_admin_has_left_the_group(make_cluster, tmp_path):
    with Provider(tmp_path) as provider:
        provider.serve(cluster := make_cluster(sites=["orca"], nodes=1, copies=1))
        lake = cluster.connect()
        deputy, _ = token_from(lake.with_token(provider.token("ada")), "deputy", "admin")
        provider.admin("PUT", "user/ada", {"team": "analysts", "scope": ["openid", SCOPE]})
        with pytest.raises(cubelake.Forbidden):  # The lake has now seen her new group.
            token_from(lake.with_token(provider.token("ada")), "another", "admin")
        assert not works(deputy)
