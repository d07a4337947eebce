"""Whatever acts for someone who has signed in ends when they lose the grant."""

import time

import pytest
from msgspec.structs import replace

import cubelake
from cubelake.config import Grant, save_config
from cubelake.security import tokens
from tests.lake import eventually
from tests.provider import GRANTS, SCOPE, Provider
from tests.security.test_issuers import token_from, works


@pytest.fixture(scope="module")
def provider(tmp_path_factory):
    with Provider(tmp_path_factory.mktemp("provider")) as provider:
        yield provider


def test_a_views_token_a_mirror_and_issued_tokens_end_with_their_grant(make_cluster, provider):
    provider.serve(cluster := make_cluster(sites=["orca", "lynx"], nodes=1, copies=1))
    lake = cluster.connect("orca")
    pia, max, ada = (lake.with_token(provider.token(user)) for user in ("pia", "max", "ada"))
    for_views, (deputy, _) = pia.read_only(), token_from(ada, "deputy", "admin")
    reader, _ = token_from(deputy, "reader", "read")
    max.mirror({"expver": "0001"}, "orca")

    def working_after_demoting(team):
        """Another team gets its rights, so that some grant still gives them."""
        config = cluster.config
        [old] = [one for one in GRANTS if one.value == team]
        heir = Grant(claim="team", value="new", role=old.role, site=old.site, projects=old.projects)
        kept = [one for one in GRANTS if one is not old]
        config.sign_in.grants = [*kept, heir, Grant(claim="team", value=team)]
        save_config(config, cluster.config_path)
        cluster.reload()
        is_mirroring = "lost its rights" not in (lake.mirrors("orca")[0].trouble or "")
        return works(for_views), is_mirroring, works(deputy), works(reader)

    assert working_after_demoting("analysts") == (True, True, True, True)
    assert working_after_demoting("p1") == (False, True, True, True)
    assert working_after_demoting("modellers") == (True, False, True, True)
    assert working_after_demoting("admins") == (True, True, False, False)


def test_they_end_at_every_site_once_a_sign_in_shows_another_group(make_cluster, tmp_path):
    with Provider(tmp_path) as provider:
        provider.serve(cluster := make_cluster(sites=["orca", "lynx"], nodes=1, copies=1))
        orca, lynx = cluster.connect("orca"), cluster.connect("lynx")

        def signed_in_with(user, team):
            provider.admin("PUT", f"user/{user}", {"team": team, "scope": ["openid", SCOPE]})
            time.sleep(1)  # The provider dates its tokens by the second.
            return orca.with_token(provider.token(user))

        deputy = signed_in_with("ada", "admins").issue_token("deputy", "admin")["token"]
        signed_in_with("max", "modellers").mirror({"expver": "0001"}, "orca")
        assert works(signed_in_with("ada", "admins")) and works(orca.with_token(deputy))

        assert works(signed_in_with("ada", "analysts"))
        assert not works(orca.with_token(deputy))
        eventually(lambda: not works(lynx.with_token(deputy)))
        with pytest.raises(cubelake.Forbidden, match="no role"):
            signed_in_with("max", "visitors").status()
        assert "lost its rights" in orca.mirrors("orca")[0].trouble

        successor, _ = token_from(signed_in_with("ada", "admins"), "successor", "admin")
        assert works(successor) and not works(orca.with_token(deputy))


def test_they_stop_until_their_user_signs_in_again_once_its_lease_is_over(make_cluster, provider):
    provider.serve(cluster := make_cluster(sites=["orca", "lynx"], nodes=1, copies=1))
    orca, lynx = cluster.connect("orca"), cluster.connect("lynx")
    ada = orca.with_token(provider.token("ada"))
    deputy = lynx.with_token(ada.issue_token("deputy", "admin")["token"])
    ada.mirror({"expver": "0001"}, "orca")

    def set_lease(seconds):
        config = cluster.config
        config.sign_in.lease = seconds
        save_config(config, cluster.config_path)
        cluster.reload()

    def working():
        return works(deputy), "lost its rights" not in (orca.mirrors("orca")[0].trouble or "")

    assert working() == (True, True)
    set_lease(5.0)
    eventually(lambda: working() == (False, False))
    eventually(lambda: works(orca.with_token(provider.token("ada"))) and all(working()))


def test_an_earlier_sign_in_ends_where_the_later_one_was_never_shown(make_cluster, tmp_path):
    with Provider(tmp_path) as provider:
        provider.serve(cluster := make_cluster(sites=["orca", "lynx"], nodes=1, copies=1))
        orca, lynx = cluster.connect("orca"), cluster.connect("lynx")
        earlier = lynx.with_token(provider.token("pia"))
        for_views = earlier.read_only()
        provider.admin("PUT", "user/pia", {"team": "analysts", "scope": ["openid", SCOPE]})
        time.sleep(1)  # The provider dates its tokens by the second.
        assert works(earlier) and works(for_views)
        assert works(later := orca.with_token(provider.token("pia")))
        eventually(lambda: not works(for_views))
        cluster.stop(*cluster.names(role="gateway"))
        cluster.up()
        assert works(later) and not works(for_views)
        with pytest.raises(cubelake.CubelakeError):
            earlier.status()


def test_a_token_that_names_no_grant_ends_once_its_issuer_has_left_the_group(
    make_cluster, tmp_path
):
    with Provider(tmp_path) as provider:
        provider.serve(cluster := make_cluster(sites=["orca", "lynx"], nodes=1, copies=1))
        orca, lynx, secret = (
            cluster.connect("orca"),
            cluster.connect("lynx"),
            cluster.config.secret(),
        )
        issued = orca.with_token(provider.token("ada")).issue_token("deputy", "admin")["token"]
        older = tokens.sign(secret, replace(tokens.verify(secret, issued, 0), earned=()))
        assert works(orca.with_token(older))
        provider.admin("PUT", "user/ada", {"team": "analysts", "scope": ["openid", SCOPE]})
        time.sleep(2)  # The provider dates its tokens by the second.
        assert works(orca.with_token(provider.token("ada")))
        assert not works(orca.with_token(older))
        eventually(lambda: not works(lynx.with_token(older)))


@pytest.fixture
def ended_older_token(make_cluster, tmp_path):
    """A lake, and an admin token that names no grant and whose issuer has left the admins."""
    with Provider(tmp_path) as provider:
        provider.serve(cluster := make_cluster(sites=["orca", "lynx"], nodes=1, copies=1))
        lake, secret = cluster.connect("orca"), cluster.config.secret()
        issued = lake.with_token(provider.token("ada")).issue_token("deputy", "admin")["token"]
        older = tokens.sign(secret, replace(tokens.verify(secret, issued, 0), earned=()))
        assert works(lake.with_token(older))
        provider.admin("PUT", "user/ada", {"team": "analysts", "scope": ["openid", SCOPE]})
        time.sleep(2)  # The provider dates its tokens by the second.
        assert works(lake.with_token(provider.token("ada")))
        eventually(lambda: not works(cluster.connect("lynx").with_token(older)))
        yield cluster, older


def test_a_grant_to_another_group_revives_no_token(ended_older_token):
    cluster, older = ended_older_token
    cluster.stop(*cluster.names())
    config = cluster.config
    config.sign_in.grants.append(Grant(claim="team", value="operators", role="admin"))
    save_config(config, cluster.config_path)
    assert not works(cluster.up().connect("orca").with_token(older))
