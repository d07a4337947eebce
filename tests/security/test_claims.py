"""What a provider's token must be, and what its claims give."""

import time

import jwt
import msgspec
import pytest

from cubelake.config import Grant, SignInConfig
from cubelake.deploy import init_federation
from cubelake.deploy.description import Description
from cubelake.errors import BadRequest, Forbidden, Unauthorized
from cubelake.security import claims
from tests.provider import new_key, sign

KEY = new_key("one")
PUBLIC = [jwt.PyJWK({name: KEY[name] for name in ("kty", "n", "e", "kid")})]
CONFIG = SignInConfig(
    issuer="https://id.example.org",
    client_id="cubelake",
    grants=[
        Grant(value="analysts"),
        Grant(value="p1", projects=["p1"]),
        Grant(value="p2", projects=["p2"]),
        Grant(value="lynx-writers", role="write", site="lynx"),
        Grant(value="p2-writers", role="write", site="lynx", projects=["p2"]),
        Grant(value="orca-writers", role="write", site="orca"),
        Grant(value="orca-admins", role="admin", site="orca"),
        Grant(claim="realm_access.roles", value="root", role="admin"),
        Grant(claim="https://example.org/team", value="visitors"),
        Grant(claim="scope", value="lake.read"),
    ],
)


def identity(site="lynx", kind="at+jwt", config=CONFIG, **more):
    usual = {"iss": CONFIG.issuer, "aud": ["cubelake", "mail"], "sub": "ana", "iat": 1, "exp": 2}
    given = {name: value for name, value in (usual | more).items() if value is not None}
    return claims.verify(config, PUBLIC, site, sign(given, KEY, kind))


@pytest.mark.parametrize(
    ("given", "role", "site", "sees"),
    [
        ({"groups": ["analysts", "other"]}, "read", None, ()),
        ({"groups": ["p2", "p1"]}, "read", None, ("p1", "p2")),
        ({"groups": ["p1", "orca-writers", "lynx-writers"]}, "write", "lynx", ("p1",)),
        ({"groups": ["orca-admins", "lynx-writers"]}, "write", "lynx", ()),
        ({"groups": ["orca-admins"]}, "admin", "orca", ()),
        ({"groups": "lynx-writers", "realm_access": {"roles": ["root"]}}, "admin", None, None),
        ({"https://example.org/team": "visitors"}, "read", None, ()),
        ({"scope": "openid lake.read"}, "read", None, ()),
    ],
)
def test_claims_give_the_best_role_at_this_site_and_every_project(given, role, site, sees):
    found = identity(**given)
    assert (found.subject, found.role, found.site, found.sees) == ("ana", role, site, sees)


def test_an_absent_claim_rules_its_groups_out_as_an_empty_one_does():
    def ruled_out(**groups):
        given = {"iss": CONFIG.issuer, "aud": "cubelake", "sub": "ana", "iat": 1, "exp": 2}
        with pytest.raises(Forbidden):
            claims.verify(CONFIG, PUBLIC, "lynx", sign(given | groups, KEY, "at+jwt"), found := {})
        return found

    assert ruled_out() == ruled_out(groups=[])
    assert len(ruled_out()) == sum(grant.claim != "scope" for grant in CONFIG.grants)


def test_a_key_without_an_id_verifies_a_token_that_names_one():
    keys = [jwt.PyJWK({name: KEY[name] for name in ("kty", "n", "e")})]
    given = {"iss": CONFIG.issuer, "aud": "cubelake", "sub": "ana", "iat": 1, "exp": 2}
    token = sign(given | {"groups": ["analysts"]}, KEY, "at+jwt")
    assert claims.verify(CONFIG, keys, "lynx", token).role == "read"


def test_a_role_holds_only_in_the_projects_of_its_own_grant():
    groups = ["p1", "p2-writers", "orca-writers", "orca-admins"]
    seen = {
        (site, role): identity(site, groups=groups).acting_as(role).sees
        for site in ("lynx", "orca")
        for role in ("read", "write", "admin")
    }
    assert seen.pop(("lynx", "read")) == seen.pop(("orca", "read")) == ("p1", "p2")
    assert seen.pop(("lynx", "write")) == ("p2",)
    assert set(seen.values()) == {()}


@pytest.mark.parametrize(
    "given",
    [
        {},
        {"groups": "former analysts"},
        {"groups": {"analysts": False}},
        {"realm_access": "roles"},
        {"role": "admin", "projects": ["p1"]},
    ],
)
def test_claims_that_no_grant_names_give_nothing(given):
    with pytest.raises(Forbidden, match="no role"):
        identity(**given)


@pytest.mark.parametrize(
    "wrong",
    [
        {"aud": None},
        {"aud": "cubelake2"},
        {"exp": None},
        {"exp": "never"},
        {"iat": None},
        {"nbf": time.time() + 86400},
        {"sub": None},
        {"sub": "two\nlines"},
        {"iss": "https://other.example.org"},
    ],
)
def test_a_signed_token_with_a_wrong_claim_is_refused(wrong):
    with pytest.raises(Unauthorized):
        identity(groups=["analysts"], **wrong)


@pytest.mark.parametrize(
    "marks",
    [{"aud": "cubelake"}, {"nonce": "n"}, {"typ": "ID"}, {"at_hash": "h", "scope": "openid"}],
)
def test_an_id_token_is_refused(marks):
    with pytest.raises(Unauthorized, match="ID token"):
        identity(kind="JWT", groups=["analysts"], **marks)


@pytest.mark.parametrize(
    "marks",
    [
        {"kind": "application/AT+JWT"},
        {"kind": "JWT", "typ": "Bearer", "scope": "openid", "nonce": "n"},
        {"kind": "JWT", "scp": ["lake"]},
        {"kind": "JWT", "aud": "lake", "config": msgspec.structs.replace(CONFIG, audience="lake")},
    ],
)
def test_an_access_token_shows_by_its_type_its_scope_or_its_audience(marks):
    assert identity(groups=["analysts"], **marks).subject == "ana"


def federation(folder, **changes):
    sign_in = {"issuer": CONFIG.issuer, "client_id": "cubelake", "grants": [{"value": "a"}]}
    sites = {"lynx": {"gateways": ["a.example.org"], "nodes": ["a.example.org"], "copies": 1}}
    description = msgspec.convert({"sites": sites, "sign_in": sign_in | changes}, Description)
    return init_federation(description, folder).config


def test_a_changed_grant_shows_as_another_config(tmp_path):
    before = federation(tmp_path).fingerprint()
    assert federation(tmp_path).fingerprint() == before
    assert federation(tmp_path, grants=[{"value": "b"}]).fingerprint() != before


@pytest.mark.parametrize(
    ("wrong", "message"),
    [
        ({"issuer": "http://id.example.org"}, "must begin with https"),
        ({"grants": [{"value": "a", "role": "write"}]}, "needs the site"),
        ({"grants": [{"value": "a", "role": "admin", "site": "lnyx"}]}, "no such site"),
        ({"grants": [{"value": "a", "projects": ["a b"]}]}, "a project's name"),
    ],
)
def test_a_slip_in_the_sign_in_is_named_before_it_is_deployed(tmp_path, wrong, message):
    with pytest.raises(BadRequest, match=message):
        federation(tmp_path, **wrong)
