"""Leaks that are known, and that the journal explains."""

import pytest

from cubelake.security import tokens
from tests.security.test_federation import init
from tests.security.test_issuers import token_from, works
from tests.security.test_redeploying import hosts, site


def is_open(reason):
    return pytest.mark.xfail(reason=reason, strict=True, raises=AssertionError)


@is_open("a site that works alone cannot hear of a revocation")
def test_a_site_that_is_cut_off_refuses_a_revoked_token(make_cluster):
    cluster = make_cluster(sites=["kestrel", "orca"], nodes=1)
    ana, _ = token_from(cluster.connect("orca"), "ana", "read")
    cluster.links.cut("kestrel", "orca")
    cluster.connect("kestrel").revoke(subject="ana")
    assert not works(ana)


@is_open("all sites share the secret that signs tokens")
def test_a_gateways_machine_cannot_make_a_token_for_another_site(tmp_path):
    bundles = init(tmp_path, hosts(kestrel=site(list("abc")), orca=site(list("def")))).bundles
    assert (bundles["a"] / "secret").read_bytes() != (bundles["d"] / "secret").read_bytes()


@is_open("the lake cannot tell that the subject was an admin")
def test_older_tokens_end_with_an_admin_who_left_no_trace(make_cluster):
    cluster = make_cluster(nodes=1, copies=1)
    lake = cluster.connect()
    older = lake.with_token(tokens.issue(cluster.config.secret(), "spare", "admin", lifetime=600))
    lake.revoke(subject="eve")
    assert not works(older)
