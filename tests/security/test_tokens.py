import time

import jwt
import pytest

from cubelake.errors import BadRequest, Forbidden, Unauthorized
from cubelake.security import tokens

SECRET = tokens.new_secret()


def identity(role, site=None):
    token = tokens.issue(SECRET, "ada", role, site=site, lifetime=60)
    return tokens.verify(SECRET, token, time.time())


def test_a_token_says_who_bears_it():
    first, second = identity("write", "orca"), identity("write", "orca")
    assert (first.subject, first.role, first.site) == ("ada", "write", "orca")
    dated = tokens.issue(SECRET, "ada", "read", lifetime=60, now=1000)
    assert tokens.verify(SECRET, dated, 0).expires == 1060
    assert first.id != second.id


def test_expiry_is_judged_on_the_clock_given():
    token = tokens.issue(SECRET, "ada", "read", lifetime=60)
    expires = tokens.verify(SECRET, token, now=0).expires
    assert tokens.verify(SECRET, token, expires - 0.001).subject == "ada"
    with pytest.raises(Unauthorized, match="expired"):
        tokens.verify(SECRET, token, expires)


def test_tokens_not_signed_by_this_federation_are_refused_without_being_quoted():
    reader = tokens.issue(SECRET, "ada", "read", lifetime=60)
    admin = tokens.issue(SECRET, "ada", "admin", lifetime=60)
    claims = jwt.decode(admin, options={"verify_signature": False})
    for token in [
        tokens.issue(tokens.new_secret(), "ada", "read", lifetime=60),
        admin.rpartition(".")[0] + "." + reader.rpartition(".")[2],
        jwt.encode(claims, None, "none"),
        reader[:-10],
        "pas un jeton é",
        "\udcff",
    ]:
        with pytest.raises(Unauthorized) as refusal:
            tokens.verify(SECRET, token, time.time())
        assert token not in str(refusal.value)


@pytest.mark.parametrize(
    ("held", "home", "needed", "site", "allowed"),
    [
        ("read", None, "read", "orca", True),
        ("read", None, "write", "orca", False),
        ("write", "orca", "read", "lynx", True),
        ("write", "orca", "write", "orca", True),
        ("write", "orca", "write", "lynx", False),
        ("write", "orca", "write", None, False),
        ("write", "orca", "admin", "orca", False),
        ("admin", None, "write", "lynx", True),
        ("admin", None, "admin", None, True),
        ("admin", "orca", "admin", "orca", True),
        ("admin", "orca", "admin", None, False),
    ],
)
def test_roles_and_sites(held, home, needed, site, allowed):
    if allowed:
        tokens.require(identity(held, home), needed, site)
    else:
        with pytest.raises(Forbidden):
            tokens.require(identity(held, home), needed, site)


@pytest.mark.parametrize(
    ("subject", "role", "lifetime", "cause"),
    [
        ("ada", "root", 1, "unknown role"),
        ("", "read", 1, "subject"),
        ("a\nb", "read", 1, "subject"),
        ("ada", "write", 1, "site"),
        ("ada", "read", 0, "lifetime"),
        ("ada", "read", float("nan"), "lifetime"),
    ],
)
def test_bad_wishes_name_their_cause(subject, role, lifetime, cause):
    with pytest.raises(BadRequest, match=cause):
        tokens.issue(SECRET, subject, role, lifetime=lifetime)
